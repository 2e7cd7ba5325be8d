package scheduler

import (
	"slices"
	"time"
)

// Referees are few, all gateways share them, and their credit says nothing of their links. Work that is repeated or added because
// one is late makes the others late too, and that outlasts its cause. So such work goes only to a referee that keeps up.
// See journal/decisions/checks/referees-that-keep-up.md.

// A small gateway uses each referee only now and then, so it goes by the last attempt for this long.
const refereeMemory = 10 * time.Second

// refereeHealth has when an attempt of a referee's last lagged, and when one last ended that never had.
type refereeHealth struct{ lateAt, punctualAt time.Time }

func (s *Scheduler) wasLate(w *Worker) bool {
	return w.Referee && w.lateAt.After(w.punctualAt) && s.now.Sub(w.lateAt) < refereeMemory
}

// keepsUp gives a referee that has not been tried lately the benefit of the doubt, unless several others are late.
func (s *Scheduler) keepsUp(referee *Worker) bool {
	late := 0
	for _, w := range s.referees {
		if s.wasLate(w) {
			late++
		}
	}
	return !s.wasLate(referee) && (late <= 1 || s.now.Sub(referee.punctualAt) < refereeMemory)
}

// refereesFor returns those that may take a job. All may take its first run.
func (s *Scheduler) refereesFor(j *job) []*Worker {
	repeats := j.has(func(t *task) bool { return t.worker.Referee && t.state == running && t.lags() })
	return slices.DeleteFunc(slices.Clone(s.referees), func(w *Worker) bool { return repeats && !s.keepsUp(w) })
}

// hasBetterReferee reports whether asking another is likely to be quicker than waiting for this one.
func (s *Scheduler) hasBetterReferee(than *Worker) bool {
	return slices.ContainsFunc(s.referees, func(w *Worker) bool { return w != than && w.usable() && s.keepsUp(w) })
}
