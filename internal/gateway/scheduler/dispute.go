package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

const (
	// Evidence holds its source in memory, so it waits here only so long for a referee, and only so much of it. Referees then take it from the docket.
	disputeFor  = 30 * time.Second
	maxDisputes = 256
)

// A Docket keeps a segment's disputes where every gateway and referee finds them. No call may wait.
type Docket interface {
	// Accuse takes an output that has failed a check, the maker of one that differs if there is any, and the other renditions of its attempt.
	Accuse(out *Output, rival proof.Key, beside []proof.Profile)
	// Doubt takes one that nothing speaks against, and that no referee has judged here.
	Doubt(out *Output, beside []proof.Profile)
	// Rule ends its dispute. Unless it is cleared, it stays one that has failed.
	Rule(out *Output, cleared bool)
	// Failed reports whether these bytes have failed a check in the channel, at any position or gateway.
	Failed(output proof.Hash) bool
}

// Suspect takes the workers that the docket has disputes against. All of their work is checked. The map is never changed.
func (s *Scheduler) Suspect(accused map[proof.Key]bool) {
	before := s.accused
	s.accused = accused
	for key := range accused {
		if w := s.known[key]; w != nil && !before[key] {
			s.recheck(w)
		}
	}
}

func (s *Scheduler) suspects(w *Worker) bool { return w.accusations > 0 || s.accused[w.Key] }

// compare sets a new output beside the others in hand. Any difference goes to a referee.
// Only receipts are compared, so nothing that a worker sends before its own has any effect that it could see.
func (s *Scheduler) compare(t *task) {
	j := t.job
	if t.worker.Referee {
		j.verdict = t
		s.rule(t)
	}
	if c := j.seg.channel; validate.Concealed(t.output.Data) && (t.worker.Referee || s.now.Before(c.checkUntil)) {
		c.checkUntil = s.now.Add(checkFullyFor)
	}
	differs := t.output.Malformed || j.has(func(o *task) bool { return o.output != nil && !o.agrees(t) })
	if !differs {
		// Its job may end with nothing to compare it with, and its worker must not know that it is safe.
		suspect := t.worker.probation > 0 || s.suspects(t.worker)
		// A worker's word that the source is damaged would double its channel's cost, so a referee confirms it first.
		damaged := !t.worker.Referee && s.now.After(j.seg.channel.checkUntil) && validate.Concealed(t.output.Data) && !j.seg.damageDoubted
		if t.state == late && (suspect && !j.confirms(t) || s.flip(checkRate)) || damaged {
			j.seg.damageDoubted = j.seg.damageDoubted || damaged
			s.doubt(t)
		}
		return
	}
	if !j.disputed && !j.seg.unwanted && j.seg.stage < listed {
		j.seg.Owner.OnDispute()
	}
	if j.disputed = true; j.seg.stage < done && j.accepted != j.verdict {
		j.accepted = nil
	}
	for _, o := range j.tasks {
		if o.output != nil && !o.worker.Referee && (j.verdict == nil || !o.agrees(j.verdict)) {
			s.accuse(o)
		}
	}
}

// doubt has a referee judge an output, though nothing speaks against it. That costs its worker nothing meanwhile.
func (s *Scheduler) doubt(t *task) {
	if !t.doubted {
		t.doubted = true
		s.disputes++
		s.enqueue(t.seg)
	}
}

func (s *Scheduler) accuse(t *task) {
	if s.doubt(t); t.accused {
		return
	}
	t.accused = true
	t.worker.accusations++
	s.recheck(t.worker)
	if docket := t.seg.Docket; docket != nil {
		var rival proof.Key
		if i := slices.IndexFunc(t.job.tasks, func(o *task) bool { return o.output != nil && !o.agrees(t) }); i >= 0 {
			rival = t.job.tasks[i].worker.Key
		}
		docket.Accuse(t.output, rival, t.beside())
	}
}

// fileDoubt leaves a doubt to the docket, which has every accusation already.
func (t *task) fileDoubt() {
	if t.doubted && !t.accused && !t.filed && t.seg.Docket != nil {
		t.filed = true
		t.seg.Docket.Doubt(t.output, t.beside())
	}
}

// beside returns the other renditions of its attempt.
func (t *task) beside() []proof.Profile { return remove(slices.Clone(t.profiles), t.job.profile) }

// end acquits a task here, and ends its dispute on the docket too.
func (s *Scheduler) end(t *task, cleared bool) {
	if docket := t.seg.Docket; docket != nil && (t.accused || t.doubted && (t.filed || !cleared)) {
		docket.Rule(t.output, cleared)
	}
	s.acquit(t)
}

// recheck lets nothing of an accused worker's be listed on its word alone, whether it is running or in hand. Review sees to segments that are done.
func (s *Scheduler) recheck(w *Worker) {
	for _, seg := range s.segments {
		for _, j := range seg.jobs {
			for _, t := range j.tasks {
				if t.worker != w || seg.stage >= done {
					continue
				}
				if t.unsampled = false; t == j.accepted && !j.confirms(t) {
					j.accepted = nil
				}
				s.enqueue(seg)
			}
		}
	}
}

// beside returns the other renditions of the attempt that made the job's first disputed output.
func (j *job) beside() []proof.Profile {
	return j.tasks[slices.IndexFunc(j.tasks, (*task).isDoubted)].beside()
}

func (s *Scheduler) acquit(t *task) {
	if t.accused {
		t.worker.accusations--
	}
	if t.doubted {
		s.disputes--
	}
	t.doubted, t.accused = false, false
}

// rule applies a referee's output to the claims that it was sent. A ban comes just before, through Update.
// A wrong output keeps its ticket: the ledger holds a convict's wins, and pays them only if the conviction is overturned.
func (s *Scheduler) rule(verdict *task) {
	for _, claim := range verdict.claims {
		if s.end(claim, claim.agrees(verdict)); !claim.agrees(verdict) {
			if claim.worker.Banned {
				s.Counts.FoundWrong++
			} else {
				// Honest runs of this source can differ, so only checks keep wrong pictures out.
				claim.seg.channel.checkUntil = s.now.Add(checkFullyFor)
			}
			claim.job.tasks = remove(claim.job.tasks, claim)
		}
	}
}

// dismiss gives up a job whose source has no well-formed output. Nobody can be convicted of it.
func (s *Scheduler) dismiss(j *job) {
	for _, t := range j.tasks {
		s.end(t, true)
	}
	s.giveUp(j)
}

// distrust takes a cheat's tasks away, and drops its unlisted outputs.
func (s *Scheduler) distrust(w *Worker) {
	s.reassign(w, "convicted")
	for _, seg := range s.segments {
		dropped := false
		for _, j := range seg.jobs {
			for _, t := range slices.Backward(j.tasks) {
				if t.worker != w || seg.stage >= done {
					continue
				}
				s.end(t, false)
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

// dropStaleEvidence lets go of a finished segment's disputes that no referee has taken. Mere doubts go first.
// A doubt is filed only then, or once no referee seems able to hear it, since most are heard here and filing costs every ledger node a write.
func (s *Scheduler) dropStaleEvidence(seg *Segment) {
	if seg.stage < done {
		return
	}
	for _, j := range seg.allJobs {
		for _, t := range j.tasks {
			stale := min(seg.age(s.now), s.now.Sub(t.recalledAt)) > disputeFor || s.disputes > maxDisputes || !t.accused && s.disputes > maxDisputes/2
			if stale || t.doubted && (!s.hasReferee(j.engine) || j.mistrials > 0) {
				t.fileDoubt()
			}
			if stale {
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
