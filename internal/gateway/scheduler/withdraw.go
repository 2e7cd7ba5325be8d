package scheduler

import (
	"slices"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// refereeWait leaves another gateway the time to make and check a segment that no referee has taken up.
const refereeWait = deadlines.Gap / 2

// Withdraw abandons a segment that is still without any output, unless it is left to a referee, and reports whether it did.
func (s *Scheduler) Withdraw(seg *Segment) bool {
	if seg.stage >= done || slices.ContainsFunc(seg.jobs, func(j *job) bool { return j.accepted != nil }) || s.leavesToReferee(seg) {
		return false
	}
	s.Abandon(seg)
	return true
}

// leavesToReferee reports whether an unheard worker may have made a segment, and a referee can save it from being bought twice.
func (s *Scheduler) leavesToReferee(seg *Segment) bool {
	if !slices.ContainsFunc(seg.history, func(a *attempt) bool { return !a.worker.Referee && len(a.chunks) > 0 && a.hasAll() }) {
		return false
	}
	if seg.age(s.now) < refereeWait {
		return slices.ContainsFunc(seg.jobs, func(j *job) bool { return s.hasReferee(j.engine) })
	}
	return slices.ContainsFunc(seg.attempts, func(a *attempt) bool { return a.worker.Referee && a.lag == keepingUp })
}
