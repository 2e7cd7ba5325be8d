package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A referee that has refused a dispute, or failed on it, is asked again after retrialAfter. Each further failure doubles that.
const retrialAfter = 250 * time.Millisecond

// chooseReferee is choose for the work of referees.
func (s *Scheduler) chooseReferee(jobs []*job, why purpose) (*Worker, []*job) {
	first, needed, pool := jobs[0], cost(jobs[:1], why), s.refereesFor(jobs[0])
	if why == purposeReferee {
		if first.refereeFailures >= maxRefereeFailures {
			return nil, nil
		}
		s.want(jobs)
		if w, taken := s.best(pool, jobs, why, needed, (*Worker).room); w != nil || !first.spot && !first.disputed {
			return w, taken
		}
		return chooseCongestedReferee(pool, jobs)
	}
	pool = slices.DeleteFunc(pool, func(w *Worker) bool {
		return s.now.Before(w.disputesAfter) || w == first.failedReferee && s.now.Before(first.retrialAt)
	})
	if !first.hasAccused() {
		room := s.spareRoom
		if first.mayBeShown() { // Viewers may have wrong video until it is heard.
			room = s.unwantedRoom
		}
		return s.best(pool, jobs, why, needed, room)
	}
	if w, taken := s.best(pool, jobs, why, needed, (*Worker).room); w != nil {
		return w, taken
	}
	// An accusation does not wait for room, which smaller jobs would take first. Each referee is given one at a time.
	for _, w := range pool {
		if w.usable() && first.allows(w) && !slices.ContainsFunc(w.attempts, (*attempt).triesAccused) {
			return w, jobs[:1]
		}
	}
	return nil, nil
}

// chooseCongestedReferee is for a job that only a referee can pass. One that lags only on other accounts' sources may be well, and those too hard for it.
func chooseCongestedReferee(pool []*Worker, jobs []*job) (*Worker, []*job) {
	lagsOnOwn := func(a *attempt) bool { return a.lags() && a.seg.request.Account == jobs[0].seg.request.Account }
	for _, w := range pool {
		lagsOnOthers := slices.ContainsFunc(w.attempts, (*attempt).lags) && !slices.ContainsFunc(w.attempts, lagsOnOwn)
		if lagsOnOthers && w.usable() && jobs[0].allows(w) && w.held+cost(jobs[:1], purposeReferee) <= w.load.Credit {
			return w, jobs[:1]
		}
	}
	return nil, nil
}

// want notes what a segment needs of the referees that could take it, since its channel's next will need as much.
func (s *Scheduler) want(jobs []*job) {
	needed := cost(jobs, purposeReferee)
	for _, w := range s.referees {
		if jobs[0].fits(w) && (needed >= w.wanted || !s.now.Before(w.wantedUntil)) {
			w.wanted, w.wantedUntil = needed, s.now.Add(deadlines.Gap)
		}
	}
}

func (s *Scheduler) hasSpareReferee(j *job) bool {
	needed := cost([]*job{j}, purposeReferee)
	return slices.ContainsFunc(s.referees, func(w *Worker) bool {
		return w.usable() && j.fits(w) && s.spareRoom(w) >= min(needed, w.load.Capacity)
	})
}

// spareRoom is what may be taken of a referee by work that can wait, or go to a worker.
func (s *Scheduler) spareRoom(w *Worker) work.CPU {
	if !s.keepsUp(w) {
		return 0
	}
	return s.unwantedRoom(w)
}

// unwantedRoom is at most half of a busy referee, and never what the next segment will want.
// That one would become a gap, and its output one more doubt.
func (s *Scheduler) unwantedRoom(w *Worker) work.CPU {
	var kept work.CPU
	if w.held > 0 {
		kept = w.load.Capacity / 2
	}
	if s.now.Before(w.wantedUntil) {
		kept = max(kept, w.wanted)
	}
	return w.room() - min(w.room(), kept)
}

func (a *attempt) triesAccused() bool {
	return slices.ContainsFunc(a.tasks, func(t *task) bool { return slices.ContainsFunc(t.claims, (*task).isAccused) })
}

// mistrial takes a dispute back from a referee that had no room for it, or whose machine failed. That decides nothing.
func (s *Scheduler) mistrial(t *task, cause work.Cause) {
	if j := t.job; cause == work.Full {
		t.worker.disputesAfter = s.now.Add(retrialAfter)
	} else {
		j.failedReferee, j.retrialAt = t.worker, s.now.Add(retrialAfter<<min(j.mistrials, 8))
		j.mistrials++
	}
}

// dropStuckDisputes cancels the disputes that a referee took and does not rule on, since each holds a source in memory.
func (s *Scheduler) dropStuckDisputes(w *Worker) {
	for _, a := range slices.Clone(w.attempts) {
		if a.lag == stuck && a.seg.isDone() && a.seg.age(s.now) > disputeFor {
			for _, t := range slices.Clone(a.tasks) {
				s.cancel(t)
			}
			s.checker.dropStaleEvidence(a.seg)
		}
	}
}
