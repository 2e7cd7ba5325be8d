package hls

import (
	"context"
	"time"
)

// leapPatience is just under the 10 s after which hls.js gives a request up.
const leapPatience = 9 * time.Second

// afterLeap waits for the first segment after a restore of the ledger. hls.js stops at the third playlist in a row that has none.
func (h *Handler) afterLeap(ctx context.Context, channel string, p *page) *page {
	if p.read.Ended || !p.read.HasJustLeapt() {
		return p
	}
	defer h.held.Add(-1)
	if h.held.Add(1) > int64(h.MaxHeld) {
		return p
	}
	if _, err := h.readWithin(ctx, leapPatience, channel, segmentAt(p.read.Next())); err != nil {
		return p
	}
	if next, err := h.read(ctx, channel, nil); err == nil {
		return next
	}
	return p
}
