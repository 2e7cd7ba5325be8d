package gateway

import (
	"fmt"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// This file says why a segment became a gap, in words for its broadcaster.

// decidedElsewhere is the cause of a gap that the playlist had before this gateway offered anything.
const decidedElsewhere = "it did not reach a gateway that could list it within 6 s; check the encoder's uplink"

// noteDecline keeps what a worker said of a source that it could not transcode. It needs g.mu.
func noteDecline(w *scheduler.Worker, m *work.Decline) {
	const maxDetailBytes = 120 // The words are a stranger's.
	if task, ok := w.Assignment(m.ID); ok && (m.Cause == work.BadSource || m.Cause == work.Failed) {
		task.Segment.Owner.(*transcoding).declined = fmt.Sprintf("workers could not transcode it; the last said %.*q", maxDetailBytes, m.Detail)
	}
}

// gapCause explains a segment that the scheduler is done with, and that is a gap in all of its renditions or in some.
func (g *gateway) gapCause(t *transcoding, all, abandoned bool) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case abandoned:
		return "this gateway lost touch with the ledger or with the other gateways"
	case all && len(t.Outputs) > 0:
		return "its renditions were made, but the ledger or a second gateway did not take them within 6 s"
	case t.declined != "":
		return t.declined
	case !g.hasWorkers.Load():
		return "the gateway has no workers"
	case g.scheduler.PricedOut(t.RateCap):
		return fmt.Sprintf("every worker asks more than the account's rate cap of %d; raise it with `tombola account cap`", t.RateCap)
	}
	return "no worker made the rendition in time"
}
