package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// cancelTimeout is how long a worker has to answer a cancel before it loses its link.
	cancelTimeout = 4 * time.Second
	// A result that comes after its rendition was listed may be a copy. One is paid for this many that came on time.
	onTimePerLate = 20
	// Each holds its source in memory, so a worker with this many unanswered cancels gets no more.
	maxCancelled = 32
)

// cancel stops a run. Its ticket stands until the worker answers, with a result or with a decline.
func (d *Dispatcher) cancel(r *run) {
	w := r.worker
	w.release(r)
	d.forget(r)
	if r.warned {
		w.warned = max(w.warned-warningCost, 0)
	}
	if w.link == nil {
		d.void(r)
		return
	}
	w.link.Cancel(r.id)
	r.due, w.cancelled = d.now.Add(cancelTimeout), append(w.cancelled, r)
}

// takeCancelled returns the cancelled run that a message answers, if any.
func (w *Worker) takeCancelled(id work.TaskID) *run {
	r := findRun(w.cancelled, id)
	w.cancelled = slices.DeleteFunc(w.cancelled, func(o *run) bool { return o == r })
	return r
}

// revive takes back a cancelled run whose result came before the cancel was acknowledged.
func (d *Dispatcher) revive(r *run, out *Output) {
	w, j := r.worker, r.job
	switch {
	case !out.AfterListing || out.Missing || out.Malformed:
	case w.onTime >= onTimePerLate:
		w.onTime -= onTimePerLate
	default:
		d.void(r)
	}
	if r.engine != j.Engine {
		j = j.forDisputes(r.engine)
	}
	r.revived, r.job, j.runs = true, j, append(j.runs, r)
}

// awaitAnswers closes the link of a worker that has left a cancel unanswered. What it has already sent is still read.
func (d *Dispatcher) awaitAnswers(w *Worker) {
	if len(w.cancelled) == 0 || w.closing {
		return
	}
	if due := w.cancelled[0].due; d.now.After(due) && d.caughtUp(w, due) {
		w.closing = true
		w.link.Abort()
		d.reassign(w)
	}
}

// voidCancelled gives up on the answers that a worker owes.
func (d *Dispatcher) voidCancelled(w *Worker) {
	for _, r := range w.cancelled {
		d.void(r)
	}
	w.cancelled = nil
}
