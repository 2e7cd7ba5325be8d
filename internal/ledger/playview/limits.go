package playview

import (
	"time"

	"github.com/tombola-live/tombola/proof"
)

// Limits and times that a playlist's readers and its group must agree on.
const (
	// Silence is how long a broadcast may open nothing before viewers are told that it ended.
	Silence = time.Minute
	// Afterlife is how long after its Until an entry is still known, though not listed.
	Afterlife = 20 * time.Second
	// MaxAhead bounds how far past the decided prefix a position may be opened.
	MaxAhead = 128
	// OffAir is how long a broadcast may open nothing and still count as on air. It allows for uploads of 10 s each.
	OffAir = 12 * time.Second
	// MaxReconnectWindow is the longest that a channel may have its playlist wait for a sender.
	MaxReconnectWindow = 30 * time.Minute
)

// Stock players stop for good at a live playlist that is empty. So while it is open, its last MinEntries stay listed
// past their Until, for up to Overstay: until later ones replace them, or the encoder's silence ends the broadcast.
// A reconnect window is added to that. Their holders keep the bytes for that long.
const (
	MinEntries = 3
	Overstay   = Silence
)

// DiscontinuitiesAt is the discontinuity sequence that goes with a leap. After a network's first hours it allows one for each 30 s,
// since hls.js copies an array of that length at every discontinuity: 45 ms for a million.
func DiscontinuitiesAt(p proof.Position) uint64 { return uint64(min(p, 1<<16+p*LeapPositionMs/30_000)) }

// LeapPositionMs is less than any channel takes for a position, on average. It is a twentieth of a segment.
// After a restore, positions jump ahead by one for each of these that has passed.
const LeapPositionMs = 100
