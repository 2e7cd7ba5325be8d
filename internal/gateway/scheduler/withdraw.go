package scheduler

import "slices"

// Withdraw abandons a segment that is still without any output, and reports whether it did.
func (s *Scheduler) Withdraw(seg *Segment) bool {
	if seg.stage >= done || slices.ContainsFunc(seg.jobs, func(j *job) bool { return j.accepted != nil }) {
		return false
	}
	s.Abandon(seg)
	return true
}
