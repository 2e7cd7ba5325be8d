package work

import (
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// An attempt that is made in parts has a field more at the end of its messages. A Chunk or the Trailer counts the parts
// that the source now finishes, and a Progress or the Result has the receipts of those whose bytes it completes.
// Both ends work out a part's mark, and where it is cut, from what they have.

// ProtocolWithoutParts is the ALPN name of workers that know none of those fields. It is otherwise the same as Protocol.
const ProtocolWithoutParts = "tombola-work/3"

// A PartReceipt is all that a gateway lacks of the receipt for a task's next part.
type PartReceipt struct {
	Task   TaskID
	Output proof.Hash
	proof.Signed
}

// Fields implements canon.Value.
func (m *PartReceipt) Fields(c *canon.Codec) {
	canon.U64(c, &m.Task)
	m.Output.Fields(c)
	c.Fixed(m.Signature[:])
}

// hasLast reports whether a message has its last field, which is left out unless it is set.
func hasLast(c *canon.Codec, set bool) bool { return set || c.Decoding() && c.More() }

func partCount(c *canon.Codec, count *uint8) {
	if hasLast(c, *count > 0) {
		canon.U8(c, count)
		c.Require(*count > 0 && *count <= proof.MaxParts)
	}
}

func partReceipts(c *canon.Codec, receipts *[]PartReceipt) {
	if hasLast(c, len(*receipts) > 0) {
		canon.List(c, receipts, proof.MaxRenditions*proof.MaxParts)
		c.Require(len(*receipts) > 0)
	}
}
