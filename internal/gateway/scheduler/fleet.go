package scheduler

import (
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A Fleet sums up the workers that could be given jobs, in nominal cores.
type Fleet struct {
	// Credit is the part of their Capacity that other gateways do not hold, and Free the part that nobody does.
	Capacity, Credit, Free float64
	// Waiting counts the segments that have a job for which no worker has room.
	Waiting int
	// Waited is the longest that one of them has.
	Waited time.Duration
	Trim
	// Workers counts all that are linked, and Heard says that any has spoken in the last second.
	Workers int
	Heard   bool
	// Largest is the capacity of the largest, or 0 if none has told.
	Largest             work.CPU
	LowestRate, TopRate ticket.Rate
}

// Fleet reports on the workers, and on the queue for them.
func (s *Scheduler) Fleet() (f Fleet) {
	f.Trim = s.trim
	f.Capacity, f.Credit, f.Free = s.credit()
	for i, w := range s.workers {
		if i == 0 || w.Rate < f.LowestRate {
			f.LowestRate = w.Rate
		}
		f.Workers, f.Largest, f.TopRate = i+1, max(f.Largest, w.load.Capacity), max(f.TopRate, w.Rate)
		f.Heard = f.Heard || s.silence(w) < 2*pingAfter
	}
	for _, seg := range s.waiting {
		if !seg.noRoomAt.Before(s.pumpedAt) && seg.stage < done {
			f.Waiting, f.Waited = f.Waiting+1, max(f.Waited, s.now.Sub(seg.waitingSince))
		}
	}
	return f
}

func (s *Scheduler) credit() (capacity, credit, free float64) {
	for _, w := range s.workers {
		if w.usable() && !s.now.Before(w.ejectedUntil) {
			capacity, credit, free = capacity+cores(w.load.Capacity), credit+cores(w.load.Credit), free+cores(w.room())
		}
	}
	return capacity, credit, free
}

// unbooked is the fleet's free credit, less what this gateway has overbooked.
func (s *Scheduler) unbooked() (total float64) {
	for _, w := range s.workers {
		if w.usable() && !s.now.Before(w.ejectedUntil) {
			total += cores(w.room()) - cores(w.held-min(w.load.Credit, w.held))
		}
	}
	return total
}

// Responsive returns the workers and referees that are linked, but for those that have long been silent.
func (s *Scheduler) Responsive() (workers, referees []proof.Key) {
	keys := func(all []*Worker) (keys []proof.Key) {
		for _, w := range all {
			if s.Responds(w) {
				keys = append(keys, w.Key)
			}
		}
		return keys
	}
	return keys(s.workers), keys(s.referees)
}

// Cost returns what some rungs of a segment cost on one worker, in nominal cores. Checks past the usual share count too.
func Cost(seg *Segment, ladder []proof.Profile) float64 {
	total := work.DecodeCost(seg.Header, seg.Width, seg.Height)
	for _, profile := range ladder {
		total += work.EncodeCost(seg.Header, seg.Width, seg.Height, profile)
	}
	return cores(total) * (1 + max(float64(seg.CheckPercent)/100-checkRate, 0))
}

func cores(c work.CPU) float64 { return float64(c) / float64(work.Core) }
