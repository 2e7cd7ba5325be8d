package keptsources

import (
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// This file says whether a source may be kept. It goes by the orders that were in force when the source came, however much later it is asked.

// isForbidden takes orders that were read after the source had come. They are nil for a channel that a restore has lost, which has had none since.
func (h *Header) isForbidden(orders *v1.ChannelOrders) bool {
	if orders == nil {
		return false
	}
	source := &h.Statement.Source
	allowed, earliest, latest := int64(h.Dates.Allowed), int64(h.Dates.Earliest), int64(h.Dates.Latest)
	stopsSender := func(date int64) bool { return allowed < date && date < latest }
	recordsIt := func(recorded *v1.Period) bool { return covers(recorded, earliest) && covers(recorded, latest) }
	replacesIt := func(b *v1.ChannelOrders_Broadcast) bool {
		return source.Broadcast != 0 && b.Number > source.Broadcast && covers(b.OnAir, earliest-int64(source.DurationMs))
	}
	signedByOwner := h.Statement.Delegation == nil
	return slices.ContainsFunc(orders.StoppedUnixMs, stopsSender) ||
		signedByOwner && slices.ContainsFunc(orders.OwnerReplacedUnixMs, stopsSender) ||
		!slices.ContainsFunc(orders.Recorded, recordsIt) ||
		slices.ContainsFunc(orders.Broadcasts, replacesIt)
}

func covers(p *v1.Period, date int64) bool {
	return p.GetFromUnixMs() <= date && (p.GetUntilUnixMs() == 0 || date < p.UntilUnixMs)
}
