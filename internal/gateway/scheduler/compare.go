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
	differs := t.output.Malformed || j.has(func(o *task) bool { return o.output != nil && !o.agrees(t) })
	if differs {
		c.dispute(j)
	} else {
		c.doubtIfUnproven(t)
	}
}

// doubtIfUnproven is for an output that nothing speaks against.
func (c *checker) doubtIfUnproven(t *task) {
	j := t.job
	// A late result's job may end with nothing to compare it with, and its worker must not know that it is safe.
	if t.state == late && (c.checksAllOf(t.worker) && !j.confirms(t) || c.flip(checkRate)) {
		c.doubt(t)
	}
	// A worker's word that the source is damaged would double its channel's cost, so a referee confirms it first.
	if !t.worker.Referee && c.now.After(j.seg.channel.checkUntil) && validate.Concealed(t.output.Data) && !j.seg.damageDoubted {
		j.seg.damageDoubted = true
		c.doubt(t)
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
	if !j.disputed && !j.seg.unwanted && j.seg.stage < listed {
		j.seg.Owner.OnDispute()
	}
	if j.disputed = true; j.seg.stage < done && j.accepted != j.verdict {
		j.accepted = nil
	}
}
