package fleet

// Withdraw abandons a segment that is still without any output, and reports whether it did.
func (f *Fleet) Withdraw(seg *Segment) (withdrawn bool) {
	f.ask(func() { withdrawn = f.scheduler.Withdraw(seg.scheduled) })
	return withdrawn
}
