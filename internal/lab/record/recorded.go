package record

import (
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Recorded is one entry of a recording, as it was read from the store after the load. A channel's come in the store's order.
type Recorded struct {
	Channel uint32
	// Recording is the number of the channel's recording.
	Recording     uint32
	Position      proof.Position
	DurationMs    uint32
	Date          int64
	Discontinuity bool
	Lost          bool
	// Hashes has that of the stored bytes of each rendition of the ladder, or zero for one that the entry lacks.
	Hashes []proof.Hash
	// Flaw says why its proof, or its recording's manifest, does not verify.
	Flaw string
	// Withdrawn has a bit for each rendition that the recording no longer serves, from the lowest bit.
	Withdrawn uint32
}

// Fields implements canon.Value.
func (e *Recorded) Fields(c *canon.Codec) {
	canon.U32(c, &e.Channel)
	canon.U32(c, &e.Recording)
	canon.U64(c, &e.Position)
	canon.U32(c, &e.DurationMs)
	canon.U64(c, &e.Date)
	c.Bool(&e.Discontinuity)
	c.Bool(&e.Lost)
	canon.List(c, &e.Hashes, 2*proof.MaxRenditions)
	c.String(&e.Flaw)
	canon.U32(c, &e.Withdrawn)
}
