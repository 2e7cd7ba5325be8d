package scheduler

import "slices"

// uncheckable reports whether a first task on w is sure to need a check that nobody could make. Its output could then never be listed.
// It looks at no coin, so a worker learns nothing from being passed over.
func (s *Scheduler) uncheckable(seg *Segment, w *Worker) bool {
	sure := seg.scrutiny > bySample || seg.checkRate() >= 1 || s.checker.checksAllOf(w)
	return sure && !s.hasReferee(w.Engine) && !slices.ContainsFunc(s.workers, func(o *Worker) bool {
		return o.Operator != w.Operator && o.Engine == w.Engine && o.Rate <= seg.request.RateCap && !o.Banned && !o.Retired
	})
}
