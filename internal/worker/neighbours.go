package worker

import (
	"context"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

const (
	measureCoresEvery = 500 * time.Millisecond
	recentSamples     = 9
	usualMeanOf       = 10 * time.Second
	// Other programs may only be using what the engine leaves. So they lower its cores to leastUsualShare at most,
	// until it falls behind. Even then it keeps leastShare, or it might never get the work that shows that they give way.
	leastUsualShare, leastShare = 0.9, 0.5
	// A worker is behind if a task is unfinished this long after its source has ended.
	behindAfter = 800 * time.Millisecond
)

// A coreSupply follows how many of a worker's cores its engine can have. The worker's own process,
// other programs and the host of a virtual machine take the rest.
type coreSupply struct {
	all, usual float64
	recent     []float64
	// proven is what the engine kept getting when it was last behind, or the most that it could have had since.
	proven float64
}

func newCoreSupply(cores int) coreSupply {
	all := float64(cores)
	return coreSupply{all: all, usual: all, recent: slices.Repeat([]float64{all}, recentSamples), proven: all}
}

// observe takes the cores that the engine has just used, plus those that were idle.
func (s *coreSupply) observe(available float64, behind bool) {
	s.recent = append(s.recent[1:], min(available, s.all))
	sorted := slices.Sorted(slices.Values(s.recent))
	median, upperQuartile := sorted[recentSamples/2], sorted[recentSamples*3/4]
	s.usual += (max(median, leastUsualShare*s.all) - s.usual) * float64(measureCoresEvery) / float64(usualMeanOf)
	// A burst of another program's is over before gateways could act on it.
	if behind || upperQuartile > s.proven {
		s.proven = upperQuartile
	}
}

func (s *coreSupply) share() float64 {
	return min(s.usual/s.all, max(s.proven/s.all, leastShare))
}

// watchCores keeps the capacity to the cores that ffmpeg can have, until ctx ends.
func (w *worker) watchCores(ctx context.Context) {
	last, known := availableTime()
	for lastAt := time.Now(); known && pace.Sleep(ctx, measureCoresEvery); {
		total, _ := availableTime()
		available := (total - last).Seconds() / time.Since(lastAt).Seconds()
		last, lastAt = total, time.Now()
		w.mu.Lock()
		w.supply.observe(available, w.isBehind())
		w.setCapacity()
		w.mu.Unlock()
	}
}

// availableTime sums the CPU that ffmpeg has had, and what it could have had besides.
func availableTime() (total time.Duration, known bool) {
	idle, known := cores.IdleTime()
	return engine.CPUTime() + idle, known
}

// isBehind needs the worker's lock.
func (w *worker) isBehind() bool {
	for l := range w.links {
		for _, t := range l.tasks {
			if a := t.attempt; a.statement != nil && t.receipt == nil && time.Since(a.fedAt) > behindAfter {
				return true
			}
		}
	}
	return false
}
