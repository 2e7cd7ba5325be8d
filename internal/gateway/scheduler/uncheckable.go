package scheduler

import "slices"

// uncheckable reports whether w must get no first task, since no referee and no other operator could check it.
// It looks at no coin, so a worker learns nothing from being passed over.
//
// A gateway with one operator and no referee is the exception, or each restart of its referee would take all channels
// off the air. No worker can bring that about, and the outputs that are drawn meanwhile await the referee as doubts.
func (s *Scheduler) uncheckable(seg *Segment, w *Worker) bool {
	if s.hasReferee(w.Engine) {
		return false
	}
	isRival := func(o *Worker) bool {
		return o.Operator != w.Operator && o.Rate <= seg.request.RateCap && !o.Banned && !o.Retired
	}
	if slices.ContainsFunc(s.workers, func(o *Worker) bool { return o.Engine == w.Engine && isRival(o) }) {
		return false
	}
	sureToBeChecked := seg.scrutiny > bySample || seg.checkRate() >= 1 || s.checker.checksAllOf(w)
	return sureToBeChecked || s.hasAnyReferee() || slices.ContainsFunc(s.workers, isRival)
}
