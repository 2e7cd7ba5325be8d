package scheduler

import (
	"math"
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// Unsettled reports whether a ticket still depends on a worker's answer, or an earned debt on the ledger's.
func (s *Scheduler) Unsettled() bool {
	return s.firstUnsettled() != math.MaxUint64 || slices.ContainsFunc(s.payroll.debts, func(d *debt) bool { return d.needs == 0 })
}

// VoidUnsettled is for a gateway that stops, and will hear no more answers.
func (s *Scheduler) VoidUnsettled() {
	s.payroll.payDebts()
	for t := range s.unsettled {
		s.payroll.void(t, v1.Tally_CAUSE_UNANSWERED)
	}
}

// unsettled yields the tasks whose tickets may yet be made void.
func (s *Scheduler) unsettled(yield func(*task) bool) {
	for _, w := range s.known {
		for _, t := range w.tasks {
			if !yield(t) {
				return
			}
		}
	}
	for _, t := range s.unanswered {
		if !yield(t) {
			return
		}
	}
	for _, seg := range s.segments {
		for _, t := range seg.failed {
			if !yield(t) {
				return
			}
		}
	}
}

func (s *Scheduler) firstUnsettled() uint64 {
	draw := uint64(math.MaxUint64)
	for t := range s.unsettled {
		draw = min(draw, uint64(t.firstDraw()))
	}
	return draw
}

// firstDraw is the earliest of its tickets', or the last that there can be.
func (t *task) firstDraw() ticket.Round {
	draw := ticket.Round(math.MaxUint64)
	for _, pay := range t.tickets() {
		draw = min(draw, pay.Book.Draw)
	}
	return draw
}

// Report begins a report to the ledger, with the first draw of a ticket that may yet be made void, and the checks passed on probation since the last.
func (s *Scheduler) Report() *v1.ReportRequest {
	request := &v1.ReportRequest{Unsettled: s.firstUnsettled()}
	for key, w := range s.known {
		if w.passed > 0 {
			request.Passed, w.passed = append(request.Passed, &v1.ReportRequest_Passed{Worker: key[:], Jobs: w.passed}), 0
		}
	}
	return request
}
