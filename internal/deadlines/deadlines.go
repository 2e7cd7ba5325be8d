// Package deadlines has the ages of a segment on which publishers, gateways and the ledger must agree.
// An age counts from the segment's last byte.
package deadlines

import "time"

const (
	// SegmentLength is that of a usual segment.
	SegmentLength = 2 * time.Second
	// Gap is the age at which an undecided segment becomes a gap: players stay three segments behind, and can wait no longer.
	// The playlist groups replay their logs with it, so a change needs a new version of that format.
	Gap = 3 * SegmentLength
	// Late is the age at which only one segment's length is left. A gateway then settles for the renditions that it has,
	// and a publisher that will not have delivered the segment by then tries another path.
	Late = Gap - SegmentLength
	// Answer is the age until which a sender waits to hear what became of its segment.
	Answer = Gap + 2*SegmentLength
	// Forget is the age at which a gateway stops all that it still does to have a segment decided.
	Forget = 2 * Gap
)
