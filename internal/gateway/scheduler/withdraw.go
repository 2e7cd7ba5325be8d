package scheduler

// Withdraw abandons a segment that no worker has been given, and reports whether it did.
func (s *Scheduler) Withdraw(seg *Segment) bool {
	if len(seg.history) == 0 {
		s.Abandon(seg)
	}
	return len(seg.history) == 0
}
