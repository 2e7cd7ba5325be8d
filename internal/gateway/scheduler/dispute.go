package scheduler

import (
	"slices"
	"time"
)

const (
	// Evidence holds its source in memory, so it waits only so long for a referee, and only so much of it.
	disputeFor  = 30 * time.Second
	maxDisputes = 256
)

// compare sets a new output beside the others in hand. Any difference goes to a referee.
func (d *Dispatcher) compare(r *run) {
	j := r.job
	if r.worker.referee {
		j.verdict = r
		d.rule(r)
	}
	differs := r.output.Malformed || slices.ContainsFunc(j.runs, func(o *run) bool {
		return o.output != nil && o.output.Receipt.Output != r.output.Receipt.Output
	})
	if !differs {
		// Its job may end with nothing to compare it with, and its worker must not know that it is safe.
		if r.revived && (r.doubted || d.dice.Float64() < checkRate) {
			d.accuse(r)
		}
		return
	}
	j.disputed = true
	if j.seg.element != nil && j.accepted != j.verdict {
		j.accepted = nil // A revived run differs, and the segment is not yet listed.
	}
	for _, o := range j.runs {
		cleared := o.output == nil || o.worker.referee ||
			j.verdict != nil && o.output.Receipt.Output == j.verdict.output.Receipt.Output
		if !cleared {
			d.accuse(o)
		}
	}
}

func (d *Dispatcher) accuse(r *run) {
	if !r.inDispute {
		r.inDispute = true
		r.worker.accusations++
		d.disputes++
	}
}

// rule applies a referee's output to the claims that it was sent. The ban comes apart, through Update.
func (d *Dispatcher) rule(verdict *run) {
	for _, claim := range verdict.claims {
		d.acquit(claim)
		if claim.output.Receipt.Output != verdict.output.Receipt.Output {
			d.Counts.FoundWrong++
			d.void(claim)
			d.forget(claim)
		}
	}
}

func (d *Dispatcher) acquit(r *run) {
	if r.inDispute {
		r.inDispute = false
		r.worker.accusations--
		d.disputes--
	}
}

// distrust takes a cheat's jobs away and drops its unlisted outputs.
func (d *Dispatcher) distrust(w *Worker) {
	d.rank(w)
	var touched []*job
	for e := d.segments.Front(); e != nil; e = e.Next() {
		seg := e.Value.(*Segment)
		for i := range seg.jobs {
			if j := &seg.jobs[i]; d.dropRuns(j, w) {
				touched = append(touched, j)
			}
		}
	}
	for _, r := range w.cancelled {
		d.void(r)
	}
	for _, j := range touched {
		d.advance(j)
	}
}

func (d *Dispatcher) dropRuns(j *job, w *Worker) (dropped bool) {
	// Backward, because runs are deleted on the way.
	for _, r := range slices.Backward(j.runs) {
		switch {
		case r.worker != w:
			continue
		case r.output == nil:
			d.cancel(r)
		default:
			d.acquit(r)
			d.void(r)
			d.forget(r)
			// What it seconded, or what takes its place, is not listed on one worker's word.
			j.requireCheck()
			if j.accepted != j.verdict {
				j.accepted = nil
			}
		}
		dropped = true
	}
	return dropped
}
