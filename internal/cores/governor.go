package cores

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/pace"
)

const sampleEvery = 100 * time.Millisecond

// A Governor sets GOMAXPROCS. A process may run only one.
type Governor struct{ short atomic.Bool }

// Short reports whether the process has lacked CPU for some seconds.
func (g *Governor) Short() bool { return g.short.Load() }

// Run governs until ctx ends. It never goes above the GOMAXPROCS that it found, and restores that.
func (g *Governor) Run(ctx context.Context) {
	most := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(most)
	p := plan{cores: most, most: most}
	m := meter{waits: []metrics.Sample{{Name: "/sched/latencies:seconds"}}}
	last := m.read()
	pace.Repeat(ctx, sampleEvery, func() {
		now := m.read()
		p.observe(now.since(last))
		last = now
		runtime.GOMAXPROCS(p.cores)
		switch was := g.short.Swap(p.short); {
		case p.short && !was:
			slog.Warn("short of CPU", "cores", most)
		case was && !p.short:
			slog.Info("no longer short of CPU")
		}
	})
}

type meter struct{ waits []metrics.Sample }

// A reading has totals since the process began. The runtime times only some of the waits.
type reading struct {
	at          time.Time
	cpu, waited time.Duration
	waits       uint64
}

func (m meter) read() reading {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
	r := reading{at: time.Now(), cpu: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	metrics.Read(m.waits)
	h := m.waits[0].Value.Float64Histogram()
	for i, count := range h.Counts {
		r.waits += count
		r.waited += time.Duration(count) * time.Duration(max(h.Buckets[i], 0)*float64(time.Second))
	}
	return r
}

func (r reading) since(earlier reading) sample {
	return sample{
		span: r.at.Sub(earlier.at), cpu: r.cpu - earlier.cpu,
		wait: (r.waited - earlier.waited) / time.Duration(max(r.waits-earlier.waits, 1)),
	}
}
