package cores

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	sampleEvery = 100 * time.Millisecond
	burstLasts  = 3 * time.Second
)

// A Governor sets GOMAXPROCS. A process may run only one.
type Governor struct {
	last    atomic.Pointer[reading]
	burstAt atomic.Pointer[time.Time]
}

// ExpectBurst says that work is coming which cannot be refused, such as another gateway's channels.
func (g *Governor) ExpectBurst() { g.burstAt.Store(new(time.Now())) }

// A reading is how long the meter's newest message waited, and when it was read.
type reading struct {
	at  time.Time
	lag time.Duration
	use Use
	// awake is what Awake was then.
	awake time.Duration
}

// Lag returns how long messages have been waiting unread in the process's sockets.
func (g *Governor) Lag(now time.Time) time.Duration {
	if last := g.last.Load(); last != nil {
		return max(last.lag, now.Sub(last.at)-sampleEvery)
	}
	return 0
}

// Awake is a clock that stands still while the process is paused, or cannot read its sockets. Others' silence is timed by it,
// so that a gateway which wakes reads what has come before it blames anyone.
func (g *Governor) Awake() time.Duration {
	if last := g.last.Load(); last != nil {
		return last.awake + min(time.Since(last.at), 2*sampleEvery)
	}
	return 0
}

// Use returns how busy the process is.
func (g *Governor) Use() Use {
	if last := g.last.Load(); last != nil {
		return last.use
	}
	return Use{Cores: float64(runtime.GOMAXPROCS(0))}
}

// Run governs until ctx ends. It never goes above the GOMAXPROCS that it found, and restores that.
func (g *Governor) Run(ctx context.Context) error {
	m, err := newMeter()
	if err != nil {
		return err
	}
	defer m.close()
	most := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(most)
	p, use := plan{cores: most, most: most}, useMeter{Use: Use{Cores: float64(most)}}
	pace.Repeat(ctx, sampleEvery, func() {
		s := m.sample()
		if at := g.burstAt.Load(); at != nil {
			s.burst = time.Since(*at) < burstLasts
		}
		p.observe(s)
		use.observe(s)
		g.last.Store(&reading{m.at, s.lag, use.Use, g.Awake()})
		runtime.GOMAXPROCS(p.cores)
	})
	return nil
}
