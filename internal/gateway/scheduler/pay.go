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
	w, account := t.worker, t.seg.Account
	if t.purpose == purposeFirst {
		if pay := s.payer.Issue(account, false, price, w.Key, t.job.id); pay != nil {
			return pay
		}
	}
	return s.payer.Issue(account, true, price, w.Key, t.job.id)
}

// repay brings an attempt's pay to the price of the frames that were really sent. A task whose
// extra frames no book can pay for is cancelled, and its job starts again when one can.
func (s *Scheduler) repay(a *attempt) (repays []work.Repay) {
	basis := a.seg.final()
	for _, t := range slices.Clone(a.tasks) {
		price := basis.Price(a.rate, t.job.profile)
		if t.pay == nil || t.pay.Ticket.Size == price {
			continue
		}
		switch pay := s.pay(t, price); {
		case pay != nil:
			s.void(t, v1.Tally_CAUSE_REPRICED)
			t.pay, repays = pay, append(repays, work.Repay{Task: t.id, Pay: *pay})
		case price < t.pay.Ticket.Size:
			s.payer.Void(t.pay, price, v1.Tally_CAUSE_REPRICED)
		default:
			s.cancel(t)
		}
	}
	return repays
}

// payForDamage lets a job's tickets stand, for as much of the source as each task was sent. No receipt can
// come of a damaged source, and its sender would otherwise have the workers' time for nothing.
func (s *Scheduler) payForDamage(j *job) {
	for _, t := range slices.Concat(j.tasks, j.seg.failed) {
		if t.job == j && t.pay != nil && t.output == nil {
			t.owed = true
			s.payer.Void(t.pay, j.seg.dispatched().Lasting(t.chunks[len(t.chunks)-1].toMs).Price(t.rate, j.profile), v1.Tally_CAUSE_REPRICED)
		}
	}
}

func (s *Scheduler) void(t *task, cause v1.Tally_Cause) {
	if t.pay != nil && !t.owed {
		s.payer.Void(t.pay, 0, cause)
		t.pay = nil
	}
}

// Report begins a report to the ledger, with the first draw of a ticket that may yet be made void, and the checks passed on probation since the last.
func (s *Scheduler) Report() *v1.ReportRequest {
	request := &v1.ReportRequest{Unsettled: math.MaxUint64}
	note := func(t *task) {
		if t.pay != nil {
			request.Unsettled = min(request.Unsettled, uint64(t.pay.Book.Draw))
		}
	}
	for key, w := range s.known {
		for _, t := range w.tasks {
			note(t)
		}
		if w.passed > 0 {
			request.Passed, w.passed = append(request.Passed, &v1.ReportRequest_Passed{Worker: key[:], Jobs: w.passed}), 0
		}
	}
	for _, seg := range s.segments {
		for _, t := range seg.failed {
			note(t)
		}
	}
	return request
}
