package scheduler

import (
	"cmp"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// Other gateways can take a worker's room first, so a refusal for lack of it is only this share of a failure.
const fullFailure = 1.0 / 16

// An Output is a task's result, bound to its job by a valid receipt.
type Output struct {
	// Part is set if it is only that part of the task's output. Data is then the part's media.
	Part *Part
	// Parts has all the parts of a whole output of a segment that is done, or is nil if no worker signed for them.
	Parts   []*Output
	Receipt proof.Receipt
	Data    []byte
	Shape   validate.Shape
	// Malformed says that it failed the structural check.
	Malformed bool
	// Missing says that the bytes which the receipt names did not come. The receipt is still compared with the others.
	Missing bool
	// Price is set once its segment is done. It is that of its job's ticket. A part has that of its job up to its own end.
	Price ticket.Amount
	// Offset is how much of its link's stream had been read before the read that brought the receipt.
	Offset uint64
}

// Progress takes a worker's word that an attempt has finished its chunks up to ms.
func (s *Scheduler) Progress(came time.Time, w *Worker, id work.TaskID, ms uint32) {
	for _, a := range w.attempts {
		if a.id == id {
			a.reach(came, ms)
			s.noteEnding(a)
		}
	}
}

// answered returns the task that a message answers, if any.
func (w *Worker) answered(id work.TaskID) *task {
	t := w.tasks[id]
	delete(w.tasks, id)
	if t != nil {
		w.cancelled, t.seg.cancelled = remove(w.cancelled, t), remove(t.seg.cancelled, t)
	}
	return t
}

// Delivered takes a task's output.
func (s *Scheduler) Delivered(w *Worker, id work.TaskID, out *Output) {
	t := w.answered(id)
	if t == nil {
		return
	}
	defer s.payroll.billEarned(t) // Those of its tickets that are not void by then.
	if t.state == cancelled && w.Banned {
		return // A convict's ticket is held with its others.
	}
	wasCancelled := t.state == cancelled
	if t.engine != t.job.engine {
		t.job.setAside(t)
	} else if wasCancelled {
		t.job.tasks = append(t.job.tasks, t)
	}
	switch t.output = out; {
	case out.Malformed || out.Missing:
		s.takeFlawed(t)
	case wasCancelled && w.Referee:
		t.state = delivered // A referee gains nothing by choosing its moment.
	case wasCancelled && t.mayStandIn():
		s.takeCrossed(t)
	case wasCancelled:
		s.takeLate(t)
	default:
		s.takeOnTime(t)
	}
	if t.output != nil {
		s.checker.compare(t)
	}
	s.advance(t.seg)
}

func (s *Scheduler) takeFlawed(t *task) {
	t.note("failed")
	s.stop(t, flawed)
	s.payroll.void(t, v1.Tally_CAUSE_REJECTED)
	if t.worker.Referee {
		t.output, t.job.tasks = nil, remove(t.job.tasks, t)
		s.dismiss(t.job)
		return
	}
	s.fail(t.worker, 1) // Its conviction needs a referee, and there may be none.
	s.avoid(t.job, t.worker)
}

func (s *Scheduler) takeLate(t *task) {
	t.state = late
	if s.payroll.payLate(t) && t.rescued {
		s.hedges -= rescueWorth // Both copies are paid after all.
	}
}

func (s *Scheduler) takeOnTime(t *task) {
	a, w, j := t.attempt, t.worker, t.job
	a.resultAt, w.carried = cmp.Or(a.resultAt, s.now), max(w.carried, w.held, a.cost)
	w.delivery.spell.countResult(a)
	s.stop(t, delivered)
	for _, o := range j.tasks {
		o.outrun = o.outrun || o.state == running && o.lags() && !a.lagged && !w.Referee
	}
	if j == a.seg.jobs[0] {
		s.learn(a)
	}
	if w.countOnTime(); len(a.tasks) == 0 && !a.lagged {
		s.succeed(w)
	}
	s.checker.sampleDelivered(t)
}

// Declined takes a worker's word that a task will have no output.
func (s *Scheduler) Declined(w *Worker, id work.TaskID, cause work.Cause, detail string) {
	t := w.answered(id)
	if t == nil {
		return
	}
	// A worker that is on trial has no benefit of the doubt.
	engineFailed, trusted := cause == work.BadSource || cause == work.Failed, !w.onTrial()
	j := t.job
	switch {
	case t.state == cancelled:
		s.payroll.void(t, v1.Tally_CAUSE_CANCELLED)
		if t.recalled != nil {
			t.loseCopy() // Its worker may have restarted.
		}
		if j.unheard {
			s.enqueue(j.seg)
		}
		return
	case engineFailed && trusted:
		j.seg.failed = append(j.seg.failed, t)
	default:
		s.payroll.void(t, v1.Tally_CAUSE_REFUSED)
	}
	if s.Counts.Declined++; engineFailed {
		j.seg.shortfall.Failure = cmp.Or(detail, "nothing")
	}
	t.note("declined")
	s.stop(t, cancelled)
	j.tasks = remove(j.tasks, t)
	switch {
	case t.purpose == purposeDispute && cause != work.BadSource:
		s.mistrial(t, cause)
	case cause == work.Full && t.heldUp(s.now):
		w.load.Credit = 0
	case cause == work.Full && trusted && t.finished == 0 && !t.lagged:
		w.load.Credit = 0
		s.fail(w, fullFailure)
	case w.Referee && cause == work.BadSource:
		j.bill.damaged = true
		s.payroll.payForDamage(j)
		s.dismiss(j)
	case w.Referee && engineFailed && j.engineFailures >= maxEngineFailures:
		s.giveUp(j)
	case w.Referee && engineFailed:
		j.refereeFailures++ // That is its machine's fault, and says nothing of the source.
	case engineFailed && trusted:
		j.engineFailures++
		s.avoid(j, w)
	default:
		s.blame(j.seg, w)
		s.avoid(j, w)
	}
	// The rest of the attempt's answers are usually right behind, and its jobs should start again together.
	s.enqueue(j.seg)
	if len(t.tasks) == 0 {
		s.advance(j.seg)
	}
}

// Unsent ends a task whose Assign went stale before it could leave. That is no fault of its worker.
func (s *Scheduler) Unsent(w *Worker, id work.TaskID) {
	if t := w.answered(id); t != nil {
		t.owed, t.job.tasks = false, remove(t.job.tasks, t)
		s.payroll.void(t, v1.Tally_CAUSE_CANCELLED)
		s.stop(t, cancelled)
		s.enqueue(t.seg)
	}
}

// Overran ends a task whose output has passed its bound. As when an engine fails, the source may be at fault.
func (s *Scheduler) Overran(w *Worker, id work.TaskID) {
	if t := w.tasks[id]; t != nil && t.state == running {
		s.Declined(w, id, work.Failed, "the output is larger than any that the source should give")
		// Its ticket now follows the job's fate. The worker still owes an answer, and a receipt in that is evidence.
		s.demandAnswer(&task{attempt: t.attempt, id: id, job: t.job, state: cancelled})
	}
}

func (s *Scheduler) avoid(j *job, w *Worker) {
	if j.avoid = append(j.avoid, w); len(j.avoid) >= maxFailures {
		s.giveUp(j)
	}
}
