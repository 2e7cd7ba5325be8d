package scheduler

import (
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// Nominal is what the segment's prices rest on until its trailer.
func (seg *Segment) Nominal() work.Basis {
	return work.Nominal(seg.Header, seg.Width, seg.Height, len(seg.Ladder))
}

func (seg *Segment) final() work.Basis {
	return work.Final(&seg.trailer.Source, seg.Width, seg.Height, len(seg.Ladder))
}

// firstPrice is for the ticket that goes with a new attempt. Its worker asks at least the nominal price until it has the trailer.
func (seg *Segment) firstPrice(rate ticket.Rate, profile proof.Profile) ticket.Amount {
	price := seg.Nominal().Price(rate, profile)
	if seg.trailer != nil {
		price = max(price, seg.final().Price(rate, profile))
	}
	return price
}

// LargestCapacity returns that of the largest worker, or 0 if none has told.
func (s *Scheduler) LargestCapacity() (largest work.CPU) {
	for _, w := range s.workers {
		largest = max(largest, w.load.Capacity)
	}
	return largest
}

// PricedOut reports whether there are workers, and every one asks more than a rate.
func (s *Scheduler) PricedOut(rate ticket.Rate) bool {
	for _, w := range s.workers {
		if w.Rate <= rate {
			return false
		}
	}
	return len(s.workers) > 0
}
