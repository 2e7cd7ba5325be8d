package scheduler

import "slices"

// Withdraw abandons a segment that is still without any output, and reports whether it did.
// One that an unheard worker may have made would then be bought twice, so it goes to a referee if there is one.
func (s *Scheduler) Withdraw(seg *Segment) bool {
	if seg.isDone() || slices.ContainsFunc(seg.jobs, func(j *job) bool { return j.accepted != nil }) {
		return false
	}
	mayBeMade := slices.ContainsFunc(seg.history, func(a *attempt) bool { return !a.worker.Referee && len(a.chunks) > 0 && a.hasAll() })
	hasReferee := slices.ContainsFunc(seg.jobs, func(j *job) bool { return !j.closed() && j.refereeFailures == 0 && s.hasReferee(j.engine) })
	if !mayBeMade || !hasReferee {
		s.Abandon(seg)
		return true
	}
	for _, j := range seg.jobs {
		j.spot = true
	}
	s.advance(seg)
	return false
}
