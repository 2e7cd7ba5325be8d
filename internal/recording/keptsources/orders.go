package keptsources

import (
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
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
	isStream := h.Upload == 0 // An uploader goes on once a suspension is lifted. No stretch of recording covers the time until then.
	return slices.ContainsFunc(orders.StoppedUnixMs, stopsSender) ||
		isStream && slices.ContainsFunc(orders.SuspendedUnixMs, stopsSender) ||
		signedByOwner && slices.ContainsFunc(orders.OwnerReplacedUnixMs, stopsSender) ||
		!slices.ContainsFunc(orders.Recorded, recordsIt) ||
		slices.ContainsFunc(orders.Broadcasts, replacesIt)
}

// retryWithin covers three tries of an upload that each wait out their gateway's patience.
const retryWithin = 2 * time.Minute

// An uploadKey names one part of an uploaded file among all channels'.
type uploadKey struct {
	recording.Channel
	upload uint64
}

// forbiddenTries has when the first try of an upload came, if that was forbidden.
// A gateway reckons when a sender began from when its file comes, so a late retry seems to be from a sender that began after the order.
type forbiddenTries struct{ came *lru.Cache[uploadKey, uint64] }

func newForbiddenTries() forbiddenTries {
	came, _ := lru.New[uploadKey, uint64](rememberedSources) // Only a size of 0 is refused.
	return forbiddenTries{came}
}

func (t forbiddenTries) note(h *Header, orders *v1.ChannelOrders) {
	if h.Upload == 0 || !h.isForbidden(orders) {
		return
	}
	if t.delayOf(h) == 0 {
		t.came.Add(uploadKey{h.Channel, h.Upload}, h.Dates.Latest)
	}
}

// delayOf returns how many ms after such a try a source came, or 0.
func (t forbiddenTries) delayOf(h *Header) uint64 {
	if first, known := t.came.Peek(uploadKey{h.Channel, h.Upload}); known && first < h.Dates.Latest && h.Dates.Latest-first < uint64(retryWithin.Milliseconds()) {
		return h.Dates.Latest - first
	}
	return 0
}

// asFirstTry returns a source as if it had come with such a try.
func (t forbiddenTries) asFirstTry(h Header) *Header {
	delay := t.delayOf(&h)
	for _, date := range []*uint64{&h.Dates.Allowed, &h.Dates.Earliest, &h.Dates.Latest} {
		*date -= min(*date, delay)
	}
	return &h
}

func covers(p *v1.Period, date int64) bool {
	return p.GetFromUnixMs() <= date && (p.GetUntilUnixMs() == 0 || date < p.UntilUnixMs)
}
