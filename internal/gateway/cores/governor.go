package cores

import (
	"context"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

const sampleEvery = 100 * time.Millisecond

// A Governor sets GOMAXPROCS. A process may run only one.
type Governor struct {
	short atomic.Bool
	last  atomic.Pointer[reading]
}

// A reading is how long the meter's newest message waited, and when it was read.
type reading struct {
	at  time.Time
	lag time.Duration
}

// Lag returns how long messages have been waiting unread in the process's sockets.
func (g *Governor) Lag(now time.Time) time.Duration {
	if last := g.last.Load(); last != nil {
		return max(last.lag, now.Sub(last.at)-sampleEvery)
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
		s := m.sample()
		p.observe(s)
		g.last.Store(&reading{m.at, s.lag})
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
