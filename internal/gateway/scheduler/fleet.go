package scheduler

import (
	"cmp"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/ration"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A Fleet sums up the workers that could be given jobs, in nominal cores.
type Fleet struct {
	// The sums are of the workers that ask at most Watched, if that is set. MoreExpensive has the others.
	Watched       ticket.Rate
	MoreExpensive []Tier
	// Credit is the part of their Capacity that other gateways do not hold, and Free the part that nobody does.
	Capacity, Credit, Free float64
	// held is what this gateway's tasks hold.
	held float64
	// Admissible is what the whole ladders of this gateway's channels may cost with a new one. Surplus is the cost of its newcomers that must leave.
	Admissible, Surplus float64
	// Ration is for other gateways.
	Ration ration.Report
	// Waiting counts the segments that have a job for which no worker has room.
	Waiting int
	// Waited is the longest that one of them has.
	Waited time.Duration
	// Cuts holds how many top renditions each channel loses, if any. It is never changed.
	Cuts map[string]int
	// Workers counts all that are linked, and Heard says that any has spoken in the last second.
	Workers int
	Heard   bool
	// Largest is the capacity of the largest, or 0 with none. It is at least what its cores are nominally worth:
	// a final refusal rests on it, and a capacity that one expensive source has lowered rises only with more work.
	Largest             work.CPU
	LowestRate, TopRate ticket.Rate
	PartFallback
}

// Fleet reports on the workers, and on the queue for them. Its sums are of the first part, which is the fullest.
func (s *Scheduler) Fleet() Fleet { return s.fleetOf(s.parts[0]) }

func (s *Scheduler) fleetOf(p *part) (f Fleet) {
	f.PartFallback = s.checker.fallback
	if f.Cuts, f.MoreExpensive = s.cuts, s.moreExpensive; p.top != noTop {
		f.Watched = p.top
	}
	f.Admissible, f.Surplus, f.Ration = p.admissible, p.surplus, p.report
	f.Capacity, f.Credit, f.Free, _ = s.credit(func(w *Worker) bool { return s.partOfWorker(w) == p })
	for i, w := range s.workers {
		if s.partOfWorker(w) == p {
			f.held += cores(w.held)
		}
		f.Workers, f.Largest = i+1, max(f.Largest, w.load.Capacity, work.CPU(w.Cores)*work.Core)
		f.LowestRate, f.TopRate = min(cmp.Or(f.LowestRate, w.Rate), w.Rate), max(f.TopRate, w.Rate)
		f.Heard = f.Heard || s.silence(w, w.heardAt) < 2*pingAfter
	}
	for _, seg := range s.waiting {
		if !seg.noRoomAt.Before(s.pumpedAt) && !seg.isDone() && s.partOf(seg.request.RateCap) == p {
			f.Waiting, f.Waited = f.Waiting+1, max(f.Waited, s.now.Sub(seg.waitingSince))
		}
	}
	return f
}

// credit sums up some workers. What is unbooked is what is free, less what this gateway has overbooked.
func (s *Scheduler) credit(counts func(*Worker) bool) (capacity, credit, free, unbooked float64) {
	for _, w := range s.workers {
		if !counts(w) {
			continue
		}
		offer := s.offer(w)
		room := min(w.room(), offer.Credit-min(w.held, offer.Credit))
		if !s.available(w) {
			room = 0 // One that is on trial takes a single attempt, whatever its credit.
		}
		capacity, credit, free = capacity+cores(offer.Capacity), credit+cores(offer.Credit), free+cores(room)
		if offer.Capacity > 0 {
			unbooked += cores(room) - cores(w.held-min(offer.Credit, w.held))
		}
	}
	return capacity, credit, free, unbooked
}

func cores(c work.CPU) float64 { return float64(c) / float64(work.Core) }
