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

// dispatched is Nominal for the ladder as it was cut.
func (seg *Segment) dispatched() work.Basis {
	return work.Nominal(seg.Header, seg.Width, seg.Height, seg.priced)
}

func (seg *Segment) final() work.Basis {
	return work.Worked(seg.trailer.Source, seg.WorkMs, seg.Width, seg.Height, seg.priced)
}

// firstPrice is for the ticket that goes with a new attempt. Its worker asks at least the nominal price until it has the trailer.
func (seg *Segment) firstPrice(rate ticket.Rate, profile proof.Profile) ticket.Amount {
	price := seg.dispatched().Price(rate, profile)
	if seg.trailer != nil {
		price = max(price, seg.final().Price(rate, profile))
	}
	return price
}
