package scheduler

import (
	"cmp"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// An Assignment is what a worker's result is checked against.
type Assignment struct {
	Segment *Segment
	Job     proof.Job
	Pay     *work.Pay
	// Listed says that the job's rendition can already be fetched.
	Listed bool
}

// Assignment looks up a task whose result would count.
func (w *Worker) Assignment(id work.TaskID) (Assignment, bool) {
	r := cmp.Or(w.run(id), findRun(w.cancelled, id))
	if r == nil {
		return Assignment{}, false
	}
	a := Assignment{r.job.seg, *r.job.Job, r.pay, r.job.handedOver && r.job.seg.listed}
	a.Job.Engine = r.engine
	return a, true
}

// Delivered takes a task's output.
func (d *Dispatcher) Delivered(now time.Time, w *Worker, id work.TaskID, out *Output) {
	d.at(now)
	r := w.run(id)
	if r == nil {
		// A referee's late output is of no use, and a banned worker's needs no judging.
		if r = w.takeCancelled(id); r == nil || w.referee || w.Banned {
			return
		}
		d.revive(r, out)
	}
	w.release(r)
	if w.referee && (out.Malformed || out.Missing) {
		d.forget(r)
		d.giveUp(r.job)
		d.advance(r.job)
		return
	}
	r.output = out
	switch {
	case out.Malformed:
		d.void(r)
		d.strike(w) // Its conviction needs a referee, and there may be none.
	case out.Missing:
		d.void(r)
		d.strike(w)
		d.failed(r.job, w)
	case r.revived:
	case d.speeds.tooFast(r, now.Sub(r.sent)):
		r.doubted = true
	default:
		d.learn(r)
	}
	r.doubted = r.doubted || w.accusations > 0
	w.warned = max(w.warned-1, 0)
	if r.pay != nil && !r.revived {
		w.strikes, w.emptyOffers = 0, 0
		w.onTime++
	}
	d.compare(r)
	d.advance(r.job)
}

// Declined takes a worker's word that a task will have no output.
func (d *Dispatcher) Declined(now time.Time, w *Worker, id work.TaskID, cause work.Cause) {
	d.at(now)
	r := w.run(id)
	if r == nil {
		if r = w.takeCancelled(id); r != nil {
			d.void(r)
		}
		return
	}
	d.Counts.Declined++
	j := r.job
	w.release(r)
	d.forget(r)
	d.void(r)
	engineFailed := cause == work.BadSource || cause == work.Failed
	switch {
	case cause == work.Full:
		d.full(r)
	case w.referee && (cause == work.BadSource || engineFailed && j.engineFailures >= maxEngineFailures):
		d.giveUp(j)
	case engineFailed:
		j.engineFailures++
		j.seg.suspects = append(j.seg.suspects, w)
		d.failed(j, w)
	default:
		d.strike(w)
		d.failed(j, w)
	}
	d.advance(j)
}

// full takes a worker's word that it had no room. Tasks that were sent on one offer of room count once.
func (d *Dispatcher) full(r *run) {
	w := r.worker
	w.load.Free = 0
	d.rank(w)
	if r.id > w.offerEnd {
		w.offerEnd = w.lastTask
		if w.emptyOffers++; w.emptyOffers > maxEmptyOffers {
			d.strike(w)
		}
	}
}

func (d *Dispatcher) failed(j *job, w *Worker) {
	if j.avoid = append(j.avoid, w); len(j.avoid) >= maxFailures {
		d.giveUp(j)
	}
}
