package scheduler

import (
	"cmp"
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A result can be on its way when its link ends. Its tickets are made void once their price is set aside, since most such workers are dead.
// But the worker's next link is asked for it, and it is paid with a new ticket if it is earned. See journal/bugs/payments/silent-worker-loses-pay.md.

// Checking a result takes its source, so tasks are remembered only so long.
const recallFor = work.RecallFor

// RecallMemory is for the segments that are kept for such results. Count is told each second how many bytes they have.
type RecallMemory struct {
	Limit int
	Count func(bytes int)
}

// Recalled is what a receipt for a task of an earlier link must name.
type Recalled struct {
	Profile proof.Profile
	Ticket  ticket.Ticket
}

// held names the task's first ticket, if it has one that can be made void.
func (t *task) held() *Recalled {
	if t.pay == nil || t.owed {
		return nil
	}
	first := &t.pay.Ticket // Its link's writer may be signing it.
	return &Recalled{t.job.profile, ticket.Ticket{Book: first.Book, Slice: first.Slice, Worker: first.Worker, Job: first.Job}}
}

// leaveUnanswered takes a cancelled task whose link has ended. A worker that has ignored its recall is not asked again.
func (s *Scheduler) leaveUnanswered(t *task) {
	ignored := t.recalled != nil && s.now.After(t.answerBy)
	if t.recalled = cmp.Or(t.recalled, t.held()); ignored || t.recalled == nil {
		t.loseCopy()
		s.payroll.void(t, v1.Tally_CAUSE_UNANSWERED)
		return
	}
	s.unanswered = append(s.unanswered, t)
	t.job.stranded++
}

// loseCopy is for a task whose answer will never come. It may have signed an output that differs, so no other is listed on one worker's word.
func (t *task) loseCopy() {
	if t.hasAll() && !t.seg.mayBePublic() {
		t.job.requireCheck()
	}
}

// recallable returns the tasks of ended links that may yet be answered: the unanswered, and then those that a new link has been asked for.
func (s *Scheduler) recallable() []*task {
	tasks := slices.Clone(s.unanswered)
	for _, w := range s.workers {
		for _, t := range w.cancelled {
			if t.recalled != nil {
				tasks = append(tasks, t)
			}
		}
	}
	return tasks
}

// mayCommit reports whether a listing of the job is with the ledger. A result that came now would be a check that is too late to stop it.
// If the gateway never learns the decision, that has been made once the ledger answers again.
func (s *Scheduler) mayCommit(j *job) bool {
	return j.seg.listing == proposed && j.mayBeProposed() && (j.seg.age(s.now) < disputeFor || s.now.After(s.freshUntil))
}

// recall asks new links for the results that their workers' last ones owed.
func (s *Scheduler) recall() {
	s.unanswered = slices.DeleteFunc(s.unanswered, func(t *task) bool {
		w := t.worker
		if w.state >= closing || s.mayCommit(t.job) {
			return false
		}
		if t.job.stranded--; t.engine == w.Engine {
			// Nothing on this link came before a listing that has been made.
			if t.fetchable, t.fetchableAt = t.fetchable || t.seg.listing == listed && t.job.handedOver, 0; !t.fetchable {
				t.seg.cancelled = append(t.seg.cancelled, t)
			}
			t.recalledAt, t.answerBy, w.tasks[t.id], w.cancelled = s.now, s.now.Add(cancelTimeout), t, append(w.cancelled, t)
			w.link.Queue(Send{Kind: work.KindRecall, Head: &work.Cancel{ID: t.id}, Owner: t.seg.request.Owner, Recalled: t.recalled})
		} else {
			s.payroll.void(t, v1.Tally_CAUSE_UNANSWERED)
		}
		return true
	})
}

// forgetUnanswered keeps those that a link has been asked for, and then the newest that fit.
func (s *Scheduler) forgetUnanswered() {
	bytes, kept := 0, map[*Segment]bool{}
	for i, t := range slices.Backward(s.recallable()) {
		more := 0
		if !kept[t.seg] {
			more = t.seg.bytes()
		}
		if i < len(s.unanswered) && (bytes+more > s.RecallMemory.Limit || t.seg.age(s.now) > recallFor) {
			s.payroll.void(t, v1.Tally_CAUSE_UNANSWERED)
			s.unanswered = slices.Delete(s.unanswered, i, i+1)
		} else {
			bytes, kept[t.seg] = bytes+more, true
		}
	}
	s.RecallMemory.Count(bytes)
}

// bytes is the memory of its source, and of every output of it.
func (seg *Segment) bytes() int {
	bytes := cap(seg.input.Data)
	for _, j := range seg.allJobs {
		for _, t := range j.tasks {
			if t.output != nil {
				bytes += cap(t.output.Data)
			}
		}
	}
	return bytes
}
