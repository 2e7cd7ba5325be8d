package record

import (
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// An Offer is a broadcaster's request to keep the source of a segment that it was not told was listed. It is written when the last try has ended.
type Offer struct {
	Channel uint32
	// Hash is that of the source.
	Hash proof.Hash
	// Error is empty if a gateway said that the source was kept.
	Error string
}

// Fields implements canon.Value.
func (e *Offer) Fields(c *canon.Codec) {
	canon.U32(c, &e.Channel)
	e.Hash.Fields(c)
	c.String(&e.Error)
}

// A KeptSource is one beside a recording, as it was read from the store after the load.
type KeptSource struct {
	Channel, Recording uint32
	Broadcast          uint64
	Position           proof.Position
	// Hash is that of the stored bytes.
	Hash proof.Hash
	// Flaw says why it cannot be read, or does not verify.
	Flaw string
}

// Fields implements canon.Value.
func (e *KeptSource) Fields(c *canon.Codec) {
	canon.U32(c, &e.Channel)
	canon.U32(c, &e.Recording)
	canon.U64(c, &e.Broadcast)
	canon.U64(c, &e.Position)
	e.Hash.Fields(c)
	c.String(&e.Flaw)
}
