package scheduler

import (
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A Fleet sums up the workers that could be given jobs, in nominal cores.
type Fleet struct {
	// Credit is the part of their Capacity that other gateways do not hold, and Free the part that nobody does.
	Capacity, Credit, Free float64
	// Waiting counts the segments that have a job for which no worker has room.
	Waiting int
}

// Fleet reports on the workers, and on the queue for them.
func (s *Scheduler) Fleet() (f Fleet) {
	for _, w := range s.workers {
		if w.usable() {
			f.Capacity, f.Credit, f.Free = f.Capacity+cores(w.load.Capacity), f.Credit+cores(w.load.Credit), f.Free+cores(w.room())
		}
	}
	for _, seg := range s.waiting {
		if s.now.Sub(seg.noRoomAt) <= 2*TickEvery && seg.stage < done {
			f.Waiting++
		}
	}
	return f
}

// Unresponsive reports whether a worker keeps its link, but has long been silent since it was given a job.
func (w *Worker) Unresponsive(now time.Time) bool {
	return w.state == silent && !w.silentSince.IsZero() && now.Sub(w.silentSince) > briefSilence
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
