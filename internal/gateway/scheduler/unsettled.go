package scheduler

import (
	"math"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// FirstUnsettled returns the earliest draw of a ticket that may yet be made void, or the last round that there can be.
func (s *Scheduler) FirstUnsettled() ticket.Round {
	first := ticket.Round(math.MaxUint64)
	note := func(t *task) {
		if t.pay != nil {
			first = min(first, t.pay.Book.Draw)
		}
	}
	for _, w := range s.workers {
		for _, t := range w.tasks {
			note(t)
		}
	}
	for _, seg := range s.segments {
		for _, j := range seg.jobs {
			for _, t := range j.failed {
				note(t)
			}
		}
	}
	return first
}
