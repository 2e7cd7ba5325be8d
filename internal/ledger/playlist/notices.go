package playlist

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

// This file keeps word of each broadcast's end until a gateway has delivered it. Only the group knows of every end,
// and only the group outlives the gateway that had the broadcast.

const (
	// OffAir is how long a broadcast may open nothing and still count as on air. It allows for uploads of 10 s each.
	OffAir = 12 * time.Second
	// maxNotices bounds those that wait in one group. The oldest are dropped.
	maxNotices   = 1 << 14
	maxCollected = 500
	// collectorTerm is how long one gateway has to deliver notices before another is given them.
	collectorTerm = 5 * time.Second
)

// A Turn is what became of a broadcast.
type Turn uint8

// The turns. Only a broadcast that is Lost can be Resumed, and then it ends once more.
const (
	Finished Turn = iota + 1
	Stopped
	Replaced
	Lost
	Resumed
)

// A Notice says that a broadcast has ended, or has come back.
type Notice struct {
	// Number counts the group's notices from 0.
	Number    uint64
	Channel   string
	Broadcast uint64
	Turn      Turn
	// Resumes is how often the broadcast has come back.
	Resumes uint32
	At      Time
}

// Fields implements canon.Value.
func (n *Notice) Fields(c *canon.Codec) {
	canon.U64(c, &n.Number)
	c.String(&n.Channel)
	canon.U64(c, &n.Broadcast)
	canon.U8(c, &n.Turn)
	canon.U32(c, &n.Resumes)
	canon.U64(c, &n.At)
}

// announced is what the notices so far say of a channel's newest broadcast.
type announced uint8

const (
	// announcedOver also stands for a broadcast that asked for no notice.
	announcedOver announced = iota
	announcedOnAir
	announcedLost
)

type outbox struct {
	notices []Notice
	next    uint64
	// collector is the clock of the gateway that has the first notices, until the given time.
	collector uint64
	until     Time
}

func (o *outbox) Fields(c *canon.Codec) {
	canon.List(c, &o.notices, maxNotices)
	canon.U64(c, &o.next)
	canon.U64(c, &o.collector)
	canon.U64(c, &o.until)
}

func (o *outbox) collect(now Time, cmd *Command) []Notice {
	for len(o.notices) > 0 && o.notices[0].Number < uint64(cmd.Position) {
		o.notices, o.until = o.notices[1:], 0
	}
	if len(o.notices) == 0 || now < o.until && o.collector != cmd.Ingested.Clock {
		return nil
	}
	// Asking again does not lengthen a term, or a gateway that cannot deliver would keep the notices for ever.
	if now >= o.until {
		o.collector, o.until = cmd.Ingested.Clock, now.Add(collectorTerm)
	}
	return slices.Clone(o.notices[:min(len(o.notices), maxCollected)])
}

func (m *Machine) announce(ch *channel, broadcast uint64, turn Turn) {
	o := &m.outbox
	if len(o.notices) == maxNotices {
		o.notices = o.notices[1:]
	}
	o.notices = append(o.notices, Notice{o.next, ch.name, broadcast, turn, ch.resumes, m.now})
	o.next++
}

func (ch *channel) sending(now Time) bool { return ch.phase == onAir && now < ch.heard.Add(OffAir) }

func (m *Machine) start(ch *channel, cmd *Command) Result {
	last := ch.broadcast.Number
	result := ch.start(m.now, cmd)
	if ch.broadcast.Number == last {
		return result
	}
	if ch.announced == announcedOnAir {
		m.announce(ch, last, Replaced)
	}
	if ch.announced, ch.resumes = announcedOver, 0; cmd.Announce {
		ch.announced = announcedOnAir
	}
	return result
}

func (m *Machine) end(ch *channel, cmd *Command) Result {
	result := ch.end(m.now, cmd)
	if result.Refusal != 0 {
		return result
	}
	if ch.announced == announcedOnAir && cmd.Stopped {
		m.announce(ch, cmd.Broadcast, Stopped)
	} else if ch.announced == announcedOnAir {
		m.announce(ch, cmd.Broadcast, Finished)
	}
	ch.announced = announcedOver
	return result
}

func (m *Machine) noteSilence(ch *channel) {
	switch sending := ch.sending(m.now); {
	case ch.announced == announcedOnAir && !sending:
		ch.announced = announcedLost
		m.announce(ch, ch.broadcast.Number, Lost)
	case ch.announced == announcedLost && sending:
		ch.announced = announcedOnAir
		ch.resumes++
		m.announce(ch, ch.broadcast.Number, Resumed)
	}
}
