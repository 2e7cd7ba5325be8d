package record

import "github.com/tombola-live/tombola/proof/canon"

// A LinkStall is a time for which a worker may have left a link's messages unread or unwritten, as when it gets no CPU.
// An event of that link within it may have crossed the wire at any time within it.
type LinkStall struct {
	Worker       uint32
	Gateway      uint16
	Began, Ended Time
}

// Fields implements canon.Value.
func (e *LinkStall) Fields(c *canon.Codec) {
	canon.U32(c, &e.Worker)
	canon.U16(c, &e.Gateway)
	times(c, &e.Began, &e.Ended)
}
