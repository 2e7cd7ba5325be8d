package record

import (
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Readers that are neither the observer nor a probe have these bits in Request.Viewer.
const (
	// Witness stands in for the observer, while that waits at a gateway with a fault.
	Witness uint32 = 1 << 30
	// Player is added to the number of a viewer.
	Player uint32 = 1 << 31
)

// Timing reports whether a request is of the observer or its witness, which time listings.
func (r *Request) Timing() bool { return r.Viewer == 0 || r.Viewer == Witness }

// A Playback is something that a viewer saw in its player.
type Playback struct {
	Viewer, Channel uint32
	Kind            PlaybackKind
	From, To        Time
}

// A PlaybackKind says what a Playback spans.
type PlaybackKind uint8

// The kinds.
const (
	// Startup runs from opening the page to the first picture.
	Startup PlaybackKind = iota + 1
	// NoPicture runs from opening the page to leaving it, with nothing played.
	NoPicture
	// Stall is a time with an empty buffer.
	Stall
	// Silence is a time in which the player's playlist gained no entry.
	Silence
	// Skip is one segment that was left out: a gap, or one that could not be had in time. From and To are equal.
	Skip
	// CrowdLoad is one segment that a player of the crowd loaded. Nothing else of the crowd is recorded.
	CrowdLoad
	// LowLatencyVisit runs from the first picture of a low-latency channel to leaving it, and LowLatencyStall is a Stall in that.
	LowLatencyVisit
	LowLatencyStall
	// LowLatencyDelay runs from the capture of a segment's last frame until it is played.
	LowLatencyDelay
)

// Fields implements canon.Value.
func (e *Playback) Fields(c *canon.Codec) {
	canon.U32(c, &e.Viewer)
	canon.U32(c, &e.Channel)
	canon.U8(c, &e.Kind)
	times(c, &e.From, &e.To)
}

// A Mishap is what a broadcaster did wrong with one segment, as its scenario asked.
type Mishap struct {
	Channel uint32
	// Index, Due and Position are those of its segment.
	Index    uint64
	Due      Time
	Position proof.Position
	Kind     MishapKind
	// At is when the bytes were sent.
	At Time
	// First and Again are the two answers to a segment that was Resent.
	First, Again Outcome
}

// A MishapKind says what a broadcaster did.
type MishapKind uint8

// The kinds.
const (
	// Held is a segment that waited for a stalled uplink. It was still ingested when it was due.
	Held MishapKind = iota + 1
	// Vanished is the segment in which a broadcaster fell silent. It was never whole, so it has no Segment.
	Vanished
	// Resent is a segment that was sent again after it had been answered.
	Resent
	// Poisoned is a segment on which every worker's engine fails.
	Poisoned
	// Stopped is a segment whose frames stopped half-way, and that never had a trailer. The broadcast went on.
	Stopped
	// Missigned is a segment whose trailer signs other bytes than were sent.
	Missigned
)

// Fields implements canon.Value.
func (e *Mishap) Fields(c *canon.Codec) {
	canon.U32(c, &e.Channel)
	canon.U64(c, &e.Index)
	canon.U64(c, &e.Position)
	canon.U8(c, &e.Kind)
	times(c, &e.Due, &e.At)
	canon.U8(c, &e.First)
	canon.U8(c, &e.Again)
}
