package scheduler

import "slices"

// A result that crosses its cancel is paid for, so it is used if its job still needs one. But its worker chose the moment, and may
// know who replaced it. So it is never paired with its replacement, and its coins are flipped again. See journal/bugs/payments/crossed-result.md.

// replaces reports whether a worker's task began once another had been cancelled.
func (t *task) replaces(cancelled *task) bool {
	return t != cancelled && !t.worker.Referee && !t.trace.Started.Before(cancelled.answerBy.Add(-cancelTimeout))
}

// mayStandIn reports whether a cancelled task's result can take the place of its replacements, with no new task to check it.
func (t *task) mayStandIn() bool {
	j := t.job
	if j.closed() || j.crossed || j.disputed || t.seg.listing == proposed || t.recalled != nil {
		return false
	}
	var replaced, checked bool
	for _, o := range j.tasks {
		switch {
		case o.replaces(t) && o.state != running:
			return false
		case o.replaces(t):
			replaced = true
		case o.state == running || o.state == delivered:
			checked = checked || o.worker.Operator != t.worker.Operator
		}
	}
	needsCheck := replaced && (j.check || !t.unsampled)
	return checked || !needsCheck
}

func (s *Scheduler) takeCrossed(t *task) {
	j := t.job
	t.state, j.crossed = delivered, true
	t.worker.countOnTime()
	s.checker.sampleCrossed(t)
	for _, o := range slices.Clone(j.tasks) {
		if o.replaces(t) {
			s.cancel(o)
		}
	}
}
