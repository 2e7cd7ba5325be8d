package cores

import (
	"context"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/pace"
)

const sampleEvery = 100 * time.Millisecond

// A Governor sets GOMAXPROCS. A process may run only one.
type Governor struct {
	short atomic.Bool
	// readUpTo is when the newest message that the meter has read was sent.
	readUpTo atomic.Pointer[time.Time]
}

// Lag returns how long messages have been waiting unread in the process's sockets, at the least.
func (g *Governor) Lag(now time.Time) time.Duration {
	if sent := g.readUpTo.Load(); sent != nil {
		return max(now.Sub(*sent)-sampleEvery, 0)
	}
	return 0
}

// Short reports whether the process has lacked CPU for some seconds.
func (g *Governor) Short() bool { return g.short.Load() }

// Run governs until ctx ends. It never goes above the GOMAXPROCS that it found, and restores that.
func (g *Governor) Run(ctx context.Context) error {
	m, err := newMeter()
	if err != nil {
		return err
	}
	defer m.close()
	most := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(most)
	p := plan{cores: most, most: most}
	pace.Repeat(ctx, sampleEvery, func() {
		sent := time.Now()
		p.observe(m.sample())
		g.readUpTo.Store(&sent)
		runtime.GOMAXPROCS(p.cores)
		switch was := g.short.Swap(p.short); {
		case p.short && !was:
			slog.Warn("short of CPU", "cores", most)
		case was && !p.short:
			slog.Info("no longer short of CPU")
		}
	})
	return nil
}
