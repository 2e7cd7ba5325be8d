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

// A HostStall is a time for which the machine held the lab, or one of its cores, still. No scenario asked for it.
type HostStall struct{ Began, Ended Time }

// Length is how long it lasted.
func (e *HostStall) Length() Time { return e.Ended - e.Began }

// Fields implements canon.Value.
func (e *HostStall) Fields(c *canon.Codec) { times(c, &e.Began, &e.Ended) }

// A GatewayStall is a time in which a gateway wanted a core, and got next to none. No scenario asked for it.
type GatewayStall struct {
	Gateway      string
	Began, Ended Time
}

// Fields implements canon.Value.
func (e *GatewayStall) Fields(c *canon.Codec) {
	c.String(&e.Gateway)
	times(c, &e.Began, &e.Ended)
}

// StolenTime is how much Of the time of one machine's cores its host took during the load.
type StolenTime struct{ Stolen, Of Time }

// Fields implements canon.Value.
func (e *StolenTime) Fields(c *canon.Codec) { times(c, &e.Stolen, &e.Of) }
