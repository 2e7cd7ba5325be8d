package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

const (
	// Evidence holds its source in memory, so it waits only so long for a referee, and only so much of it.
	disputeFor  = 30 * time.Second
	maxDisputes = 256
)

// compare sets a new output beside the others in hand. Any difference goes to a referee.
// Only receipts are compared, so nothing that a worker sends before its own has any effect that it could see.
func (s *Scheduler) compare(t *task) {
	j := t.job
	if t.worker.referee {
		j.verdict = t
		s.rule(t)
	}
	differs := t.output.Malformed || j.has(func(o *task) bool { return o.output != nil && !o.agrees(t) })
	if !differs {
		// Its job may end with nothing to compare it with, and its worker must not know that it is safe.
		suspect := t.worker.probation > 0 || t.worker.accusations > 0
		if t.state == late && (suspect && !j.confirms(t) || s.flip(checkRate)) {
			s.accuse(t)
		}
		return
	}
	if !j.disputed && !j.seg.unwanted && j.seg.stage < listed {
		s.actions.Disputed = append(s.actions.Disputed, j.seg)
	}
	if j.disputed = true; j.seg.stage < done && j.accepted != j.verdict {
		j.accepted = nil
	}
	for _, o := range j.tasks {
		if o.output != nil && !o.worker.referee && (j.verdict == nil || !o.agrees(j.verdict)) {
			s.accuse(o)
		}
	}
}

func (s *Scheduler) accuse(t *task) {
	if t.accused {
		return
	}
	t.accused = true
	t.worker.accusations++
	s.disputes++
	// The worker's other outputs now need checks, which should not wait for them.
	for _, a := range t.worker.attempts {
		for _, o := range a.tasks {
			o.unsampled = false
		}
		s.enqueue(a.seg)
	}
}

// beside returns the other renditions of the attempt that made the job's first disputed output.
func (j *job) beside() []proof.Profile {
	return remove(slices.Clone(j.tasks[slices.IndexFunc(j.tasks, (*task).isAccused)].profiles), j.profile)
}

func (s *Scheduler) acquit(t *task) {
	if t.accused {
		t.accused = false
		t.worker.accusations--
		s.disputes--
	}
}

// rule applies a referee's output to the claims that it was sent. The ban comes apart, through Update.
// A wrong output keeps its ticket: the ledger holds a convict's wins, and pays them only if the conviction is overturned.
func (s *Scheduler) rule(verdict *task) {
	for _, claim := range verdict.claims {
		if s.acquit(claim); !claim.agrees(verdict) {
			if !validate.Concealed(verdict.output.Data) {
				s.Counts.FoundWrong++
			}
			claim.job.tasks = remove(claim.job.tasks, claim)
		}
	}
}

// distrust takes a cheat's tasks away, and drops its unlisted outputs.
func (s *Scheduler) distrust(w *Worker) {
	s.reassign(w)
	for _, seg := range s.segments {
		dropped := false
		for _, j := range seg.jobs {
			for _, t := range slices.Backward(j.tasks) {
				if t.worker != w || seg.stage >= done {
					continue
				}
				s.acquit(t)
				j.tasks, dropped = remove(j.tasks, t), true
				// What it confirmed, or what takes its place, is not listed on one worker's word.
				if j.requireCheck(); j.accepted != j.verdict {
					j.accepted = nil
				}
			}
		}
		if dropped {
			s.advance(seg)
		}
	}
}

// dropStaleEvidence lets go of a finished segment's disputes that no referee has taken.
func (s *Scheduler) dropStaleEvidence(seg *Segment) {
	if seg.stage >= done && (seg.age(s.now) > disputeFor || s.disputes > maxDisputes) {
		for _, j := range seg.allJobs() {
			for _, t := range j.tasks {
				s.acquit(t)
			}
		}
	}
}

// dropStuckDisputes cancels the disputes that a referee took and does not rule on, since each holds a source in memory.
func (s *Scheduler) dropStuckDisputes(w *Worker) {
	for _, a := range slices.Clone(w.attempts) {
		if a.lag == stuck && a.seg.stage >= done && a.seg.age(s.now) > disputeFor {
			for _, t := range slices.Clone(a.tasks) {
				s.cancel(t)
			}
			s.dropStaleEvidence(a.seg)
		}
	}
}
