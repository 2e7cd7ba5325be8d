package scheduler

import "github.com/tombola-live/tombola/internal/media/validate"

// compare sets a new output beside the others in hand. Any difference goes to a referee.
// Only receipts are compared, so nothing that a worker sends before its own has any effect that it could see.
func (c *checker) compare(t *task) {
	j := t.job
	if t.worker.Referee {
		j.verdict = t
		j.refuteByWhole(t)
		c.rule(t)
	}
	if ch := j.seg.channel; validate.Concealed(t.output.Data) && (t.worker.Referee || c.now.Before(ch.checkUntil)) {
		ch.checkUntil = c.now.Add(checkFullyFor)
	}
	partsDiffer := c.comparePartsWithWhole(j, t)
	differs := partsDiffer || t.output.Malformed || j.has(func(o *task) bool { return o.output != nil && !o.agrees(t) })
	if differs {
		c.dispute(j)
	} else {
		c.checkIfUnproven(t)
	}
}

// dispute accuses each of a job's workers whose output no referee has confirmed.
func (c *checker) dispute(j *job) {
	j.markDisputed()
	for _, o := range j.tasks {
		if o.output != nil && !o.worker.Referee && (j.verdict == nil || !o.agrees(j.verdict)) {
			c.accuse(o)
		}
	}
}

// markDisputed lets only a referee's output of the job be listed.
func (j *job) markDisputed() {
	if !j.disputed && !j.seg.isUnwanted() && j.seg.listing != listed {
		j.seg.request.Owner.OnDispute()
	}
	if j.disputed = true; !j.seg.isDone() && j.accepted != j.verdict {
		j.accepted = nil
	}
}
