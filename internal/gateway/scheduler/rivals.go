package scheduler

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// With no referee nobody is banned, and each job that a cheat spoils is a rendition lost. Two receipts do not say who lied,
// but a cheat soon has more rivals than its checkers. So those that have most get only work for which no other has room.
// See journal/decisions/checks/no-referee.md.

// A sender's damaged sources can give honest workers rivals. So that this cannot hand all checks to its own workers,
// at most one in passedOverShare is passed over.
const passedOverShare = 3

type rivalCounts struct {
	byWorker map[proof.Key]int
	// tolerated is the most that a worker can have and not be passed over.
	tolerated int
}

// CountRivals takes the number of workers with which each has an open dispute. The map is never changed.
func (s *Scheduler) CountRivals(byWorker map[proof.Key]int) {
	s.rivals.byWorker = byWorker
	s.rivals.findTolerated(s.workers)
}

func (r *rivalCounts) findTolerated(workers []*Worker) {
	var counts []int
	for _, w := range workers {
		if count := r.byWorker[w.Key]; count > 0 {
			counts = append(counts, count)
		}
	}
	slices.Sort(counts)
	r.tolerated = 0
	if rest := len(counts) - len(workers)/passedOverShare; rest > 0 {
		r.tolerated = counts[rest-1]
	}
}

// excessRivals is above 0 for a worker that is passed over.
func (s *Scheduler) excessRivals(w *Worker) int {
	if excess := s.rivals.byWorker[w.Key] - s.rivals.tolerated; excess > 0 && !s.hasReferee(w.Engine) {
		return excess
	}
	return 0
}
