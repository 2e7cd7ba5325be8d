package scheduler

import (
	"slices"
	"time"
)

// This file follows a segment's listing. A result that comes once workers can fetch the outputs could be a copy, and debts.go pays it less readily.

// A listing waits for the answer to a cancel until at most answerGrace after the cancel.
const answerGrace = time.Second

// Listed says that the segment's position is decided, so workers can fetch its outputs.
func (s *Scheduler) Listed(seg *Segment) {
	seg.listing = listed
	seg.markFetchable()
}

// Unlisted says that the segment has become a gap. Nobody could fetch it, so all of its results are earned, whenever they come.
func (s *Scheduler) Unlisted(seg *Segment) {
	s.payPossibleCopies(seg)
	if seg.listing == proposed {
		seg.listing = gapAfterProposal
	} else {
		seg.listing = gap
	}
}

// payPossibleCopies follows a proposal that has come to nothing.
func (s *Scheduler) payPossibleCopies(seg *Segment) {
	for _, t := range seg.possibleCopies {
		s.payroll.countAsInTime(t)
	}
	seg.possibleCopies = nil
}

func (seg *Segment) markUnfetchable() {
	for _, t := range seg.cancelled {
		t.fetchable = false
	}
}

// markFetchable notes how far each link has come, once. Whatever follows on it could be a copy.
func (seg *Segment) markFetchable() {
	for _, t := range seg.cancelled {
		if !t.fetchable && t.job.handedOver {
			t.fetchable, t.fetchableAt = true, t.worker.link.Arrived()
		}
	}
}

// Awaits reports whether a listing that was ready at a time should wait for a result that may have crossed its cancel.
// One that has reached this machine may dispute the listing. One that is still on a slow line would go unpaid after it.
func (s *Scheduler) Awaits(seg *Segment, ready time.Time) bool {
	return slices.ContainsFunc(seg.cancelled, func(t *task) bool {
		w := t.worker
		unpaid := t.pay != nil && w.onTime < onTimePerLate*len(w.cancelled)
		// A withholder that ignores its cancels is soon on trial, and then delays nothing.
		alive := !w.onTrial() && (w.state == serving || w.state == silent && w.lossy())
		mayDiffer := t.job.accepted != nil && !t.job.accepted.worker.Referee && !w.Banned && (s.checker.waitsFor(t) || t.job.lacksOnlyAnswers())
		return mayDiffer || unpaid && alive && t.answerBy.Sub(s.now) > cancelTimeout-answerGrace && seg.age(s.now) < lastCall || !w.link.CaughtUp(ready)
	})
}
