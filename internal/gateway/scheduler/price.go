package scheduler

import (
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// dispatched is the request's Nominal for the ladder as it was cut.
func (seg *Segment) dispatched() work.Basis {
	return work.Nominal(seg.request.Header, seg.width, seg.height, seg.priced)
}

func (seg *Segment) final() work.Basis {
	return work.Worked(seg.end.Source, seg.end.WorkMs, seg.width, seg.height, seg.priced)
}

// firstPrice is for the ticket that goes with a new attempt. Its worker asks at least the nominal price until it has the trailer.
func (seg *Segment) firstPrice(rate ticket.Rate, profile proof.Profile) ticket.Amount {
	price := seg.dispatched().Price(rate, profile)
	if seg.end != nil {
		price = max(price, seg.final().Price(rate, profile))
	}
	return price
}
