package scheduler

import (
	"math"
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// Nominal is what the segment's prices rest on until its trailer.
func (seg *Segment) Nominal() work.Basis {
	return work.Nominal(seg.Header, seg.Width, seg.Height, len(seg.Ladder))
}

// dispatched is Nominal for the ladder as it was cut.
func (seg *Segment) dispatched() work.Basis {
	return work.Nominal(seg.Header, seg.Width, seg.Height, seg.priced)
}

func (seg *Segment) final() work.Basis {
	return work.Worked(seg.trailer.Source, seg.WorkMs, seg.Width, seg.Height, seg.priced)
}

// firstPrice is for the ticket that goes with a new attempt. Its worker asks at least the nominal price until it has the trailer.
func (seg *Segment) firstPrice(rate ticket.Rate, profile proof.Profile) ticket.Amount {
	price := seg.dispatched().Price(rate, profile)
	if seg.trailer != nil {
		price = max(price, seg.final().Price(rate, profile))
	}
	return price
}

// pay keeps checks out of the books of first tasks, where the gaps would give the sample away.
func (s *Scheduler) pay(t *task, price ticket.Amount) *work.Pay {
	pay := s.payer.Issue(t.seg.Account, t.purpose != purposeFirst, price, t.worker.Key, t.job.id)
	s.addToBill(t.job.bill, pay)
	return pay
}

// repay brings an attempt's pay to the price of the frames that were really sent. Only the difference is issued or made void.
// A task whose extra frames no book can pay for is cancelled, and its job starts again when one can.
func (s *Scheduler) repay(a *attempt) (repays []work.Repay) {
	basis := a.seg.final()
	for _, t := range slices.Clone(a.tasks) {
		if t.pay == nil {
			continue
		}
		if price := basis.Price(a.rate, t.job.profile); price <= t.pay.Ticket.Size {
			s.cutPay(t, price)
		} else if t.extra = s.pay(t, price-t.pay.Ticket.Size); t.extra != nil {
			repays = append(repays, work.Repay{Task: t.id, Pay: *t.extra})
		} else {
			t.owed = t.owed || a.seg.unwanted // Its sender must not have the workers' time for nothing.
			s.cancel(t)
		}
	}
	return repays
}

// cutPay voids what a task's tickets have beyond a price.
func (s *Scheduler) cutPay(t *task, price ticket.Amount) {
	size := t.pay.Ticket.Size
	if price < size {
		s.payer.Void(t.pay, price, v1.Tally_CAUSE_REPRICED)
	}
	if rest := price - min(price, size); t.extra != nil && rest < t.extra.Ticket.Size {
		if s.payer.Void(t.extra, rest, v1.Tally_CAUSE_REPRICED); rest == 0 {
			t.extra = nil
		}
	}
}

// payForDamage lets a job's tickets stand, for as much of the source as each task was sent. No receipt can
// come of a damaged source, and its sender would otherwise have the workers' time for nothing.
func (s *Scheduler) payForDamage(j *job) {
	for _, t := range slices.Concat(j.tasks, j.seg.failed) {
		if t.job == j && t.pay != nil && t.output == nil {
			t.owed = true
			s.cutPay(t, j.seg.dispatched().Lasting(t.chunks[len(t.chunks)-1].toMs).Price(t.rate, j.profile))
		}
	}
}

// tickets returns those of a task that are not void.
func (t *task) tickets() []*work.Pay { return remove([]*work.Pay{t.pay, t.extra}, nil) }

func (s *Scheduler) void(t *task, cause v1.Tally_Cause) {
	if !t.owed {
		for _, pay := range t.tickets() {
			s.payer.Void(pay, 0, cause)
		}
		t.pay, t.extra = nil, nil
	}
}

// Unsettled reports whether a ticket still depends on a worker's answer.
func (s *Scheduler) Unsettled() bool { return s.firstUnsettled() != math.MaxUint64 }

// VoidUnsettled is for a gateway that stops, and will hear no more answers.
func (s *Scheduler) VoidUnsettled() {
	s.payDebts(true)
	for t := range s.unsettled {
		s.void(t, v1.Tally_CAUSE_UNANSWERED)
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
