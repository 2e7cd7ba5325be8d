package record

import (
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A PartReceipt is written just before a worker sends the receipt for a task's next part. A task's are in order, from part 0.
type PartReceipt struct {
	TaskKey
	// At is the earliest that it can have left.
	At     Time
	Output proof.Hash
	// Spoiled says that the worker had begun to cheat on the task, so the part may be wrong.
	Spoiled bool
}

// Fields implements canon.Value.
func (e *PartReceipt) Fields(c *canon.Codec) {
	e.fields(c)
	times(c, &e.At)
	e.Output.Fields(c)
	c.Bool(&e.Spoiled)
}

// A PartList is one read of a low-latency playlist. Without Status 200 only the request is filled in.
type PartList struct {
	Request
	// Next is the position after its last whole segment.
	Next proof.Position
	// Parts has all that it listed, in order.
	Parts []Part
	// Malformed says why the body could not be read as a playlist.
	Malformed string
}

// Fields implements canon.Value.
func (e *PartList) Fields(c *canon.Codec) {
	e.fields(c)
	canon.U64(c, &e.Next)
	canon.List(c, &e.Parts, 1<<10)
	c.String(&e.Malformed)
}

// A PartName is a part's place in its channel.
type PartName struct {
	Position proof.Position
	Index    uint8
}

// Before reports whether this part is shown earlier.
func (n *PartName) Before(other PartName) bool {
	return n.Position < other.Position || n.Position == other.Position && n.Index < other.Index
}

func (n *PartName) fields(c *canon.Codec) {
	canon.U64(c, &n.Position)
	canon.U8(c, &n.Index)
}

// A Part is one EXT-X-PART of a playlist.
type Part struct {
	PartName
	DurationMs uint32
	Gap        bool
}

// Fields implements canon.Value.
func (e *Part) Fields(c *canon.Codec) {
	e.fields(c)
	canon.U32(c, &e.DurationMs)
	c.Bool(&e.Gap)
}

// A PartFetch is one request for a part.
type PartFetch struct {
	Request
	PartName
	// Listed says that the viewer had seen it in a playlist. A player asks without that, and is kept waiting.
	Listed bool
	// With Status 200, Served is the hash of the body, and Media that of all but its proof, or zero if it has none.
	Served, Media proof.Hash
	// Proof is the encoded proof.PartProof, for a share of the requests. The viewer has not checked it.
	Proof []byte
}

// Fields implements canon.Value.
func (e *PartFetch) Fields(c *canon.Codec) {
	e.Request.fields(c)
	e.PartName.fields(c)
	c.Bool(&e.Listed)
	e.Served.Fields(c)
	e.Media.Fields(c)
	c.Bytes(&e.Proof)
}
