package scheduler

import (
	"slices"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A worker's word counts up to this many times what it has carried, or what is usual among those that have carried anything.
const believedTimes = 4

// offer is what a worker adds to the fleet's sums, which decide admission and trimming for everybody. So its word alone moves them little.
func (s *Scheduler) offer(w *Worker) work.Load {
	if !w.usable() || s.now.Before(w.ejectedUntil) {
		return work.Load{}
	} else if s.usualCapacity == 0 {
		return w.load
	}
	most := believedTimes * max(s.usualCapacity, w.carried)
	if w.carried == 0 {
		most = min(most, w.load.Credit) // Nothing shows that the rest exists.
	}
	return work.Load{Capacity: min(w.load.Capacity, most), Credit: min(w.load.Credit, most)}
}

// findUsualCapacity takes the median among the workers that have delivered.
func (s *Scheduler) findUsualCapacity() {
	var all []work.CPU
	for _, w := range s.workers {
		if w.carried > 0 {
			all = append(all, w.load.Capacity)
		}
	}
	if s.usualCapacity = 0; len(all) > 0 {
		slices.Sort(all)
		s.usualCapacity = all[(len(all)-1)/2]
	}
}
