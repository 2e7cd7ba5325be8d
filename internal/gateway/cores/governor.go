package cores

import (
	"context"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/process/pause"
)

const (
	sampleEvery = 100 * time.Millisecond
	// busyOver is long enough for the kernel's counts of idle time, which move by 10 ms.
	busyOver = 400 * time.Millisecond
)

// A Governor sets GOMAXPROCS. A process may run only one.
type Governor struct {
	// Simulated has it only keep the Awake clock. On a simulated clock no work takes any time.
	Simulated bool
	last      atomic.Pointer[sample]
}

type sample struct {
	at  time.Time
	lag time.Duration
	// These are running totals, and spare is in seconds.
	cpu   time.Duration
	clock pause.Clock
	spare float64
	slept sleepLog
	// cores is how many spare is of, or 0 if the kernel does not tell.
	cores int
	Use
}

// A Use has the share of a process's cores that it or any other program keeps Busy, the cores that it has Used, and those that it finds Free.
type Use struct{ Busy, Used, Free float64 }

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
		return last.clock.Elapsed(time.Now()).Awake
	}
	return 0
}

// Use returns how busy the process's cores have lately been.
func (g *Governor) Use() Use {
	if last := g.last.Load(); last != nil {
		return last.Use
	}
	return Use{Free: float64(runtime.GOMAXPROCS(0))}
}

// Run governs until ctx ends. It never goes above the GOMAXPROCS that it found, and restores that.
func (g *Governor) Run(ctx context.Context) error {
	if g.Simulated {
		g.keepClock(ctx)
		return nil
	}
	echo, err := NewEcho()
	if err != nil {
		return err
	}
	defer echo.Close()
	most := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(most)
	p, last := steering{plan: plan{cores: most, most: most}}, sample{at: time.Now(), cpu: CPUTime(), clock: pause.NewClock(2 * sampleEvery), Use: g.Use()}
	last.spare, _ = spareTime()
	measured := last
	pace.Repeat(ctx, sampleEvery, func() {
		sent := time.Now()
		echo.Wait()
		s := sample{at: time.Now(), lag: time.Since(sent), cpu: CPUTime(), clock: last.clock}
		s.clock.Tick(s.at)
		s.slept = last.slept.with(s.clock.Elapsed(s.at).Slept)
		if s.Use = last.Use; s.at.Sub(measured.at) >= busyOver {
			s.spare, s.cores = spareTime()
			s.measure(&measured, float64(most))
			measured = s
		}
		g.last.Store(&s)
		p.steer(s.at.Sub(last.at), s.cpu-last.cpu, s.lag)
		last = s
	})
	return nil
}

func (g *Governor) keepClock(ctx context.Context) {
	clock, idle := pause.NewClock(2*sampleEvery), g.Use()
	pace.Repeat(ctx, sampleEvery, func() {
		clock.Tick(time.Now())
		g.last.Store(&sample{at: time.Now(), clock: clock, Use: idle})
	})
}

// measure finds the use of a process that may keep so many cores busy. If it has gained or lost cores, their spare time cannot be compared.
func (s *sample) measure(last *sample, most float64) {
	span := s.at.Sub(last.at).Seconds()
	used := min((s.cpu-last.cpu).Seconds()/span, most)
	busy, free := used/most, most-used
	if spare := (s.spare - last.spare) / span; s.cores > 0 && s.cores == last.cores {
		busy, free = max(busy, 1-spare/float64(s.cores)), min(free, spare)
	}
	s.Use = Use{busy, used, free}
}

// CPUTime returns the CPU that the process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
