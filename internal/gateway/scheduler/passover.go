package scheduler

import "github.com/tombola-live/tombola/proof"

// With no referee nobody is banned, and each job that a cheat spoils is a rendition lost. So a likely cheat loses each draw that has
// another worker in it. It still takes its place in the draw, or a ring could have all honest workers passed over, and check its own jobs.
// See journal/decisions/checks/no-referee.md.

// PassOver takes the workers whose lies would explain the open disputes, and how many rivals each has. The map is never changed.
func (s *Scheduler) PassOver(likelyCheats map[proof.Key]int) { s.likelyCheats = likelyCheats }

// suspicion is what that adds to a worker's score. It is more than any handicap.
func (s *Scheduler) suspicion(w *Worker) float64 {
	if rivals := s.likelyCheats[w.Key]; rivals > 0 && !s.hasReferee(w.Engine) {
		return 2 + float64(rivals)
	}
	return 0
}

// Likely cheats get no work at all while they are at most one in stoppedShare of the workers that could take their jobs.
// Past that none is stopped, or a ring or a damaged source could take the fleet off the air.
const stoppedShare = 10

// isStopped counts the fleet only for a likely cheat, and those are few unless a referee is long away.
func (s *Scheduler) isStopped(w *Worker) bool {
	if s.suspicion(w) == 0 {
		return false
	}
	all, likely, top := 0, 0, s.partOfWorker(w).top
	for _, o := range s.workers {
		if o.usable() && o.Rate <= top && o.Engine == w.Engine {
			all, likely = all+1, likely+min(s.likelyCheats[o.Key], 1)
		}
	}
	return likely*stoppedShare <= all
}
