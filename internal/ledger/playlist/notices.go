package playlist

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file keeps word of each broadcast's start and end until a gateway has delivered it. Only the group knows of them all,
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

// The turns. A broadcast has Started once it has listed a segment, or has Resumed if it took the place of one that was on air.
// One that is Lost can be Resumed too, and then it ends once more.
const (
	Finished Turn = iota + 1
	Stopped
	Replaced
	Lost
	Resumed
	Started
)

// An Announcement says which notices a broadcast asks for.
type Announcement uint8

// The announcements.
const (
	AnnounceNothing Announcement = iota
	// announceEnds is in the logs of gateways that reported starts themselves.
	announceEnds
	AnnounceAll
)

// A Notice says that a broadcast has started, has ended, or has come back.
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
	// In the rest, the broadcast has listed nothing yet, and nobody hears of it until it does.
	unlisted
	unlistedSuccessor
	unlistedFinished
	unlistedStopped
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
	succeeds := ch.announced == announcedOnAir || ch.announced == unlistedSuccessor && ch.sending(m.now)
	result := ch.start(m.now, cmd)
	if ch.broadcast.Number == last {
		return result
	}
	if ch.announced == announcedOnAir {
		m.announce(ch, last, Replaced)
	}
	switch ch.resumes = 0; {
	case cmd.Announce == AnnounceNothing:
		ch.announced = announcedOver
	case cmd.Announce == announceEnds:
		ch.announced = announcedOnAir
	case succeeds:
		ch.announced = unlistedSuccessor
	default:
		ch.announced = unlisted
	}
	return result
}

func (m *Machine) end(ch *channel, cmd *Command) Result {
	result := ch.end(m.now, cmd)
	if result.Refusal != 0 {
		return result
	}
	turn, later := Finished, unlistedFinished
	if cmd.Stopped {
		turn, later = Stopped, unlistedStopped
	}
	switch ch.announced {
	case announcedOnAir:
		m.announce(ch, cmd.Broadcast, turn)
		ch.announced = announcedOver
	case unlisted:
		ch.announced = later // Its only segment may still be on its way.
	case announcedOver, announcedLost, unlistedSuccessor:
		ch.announced = announcedOver
	case unlistedFinished, unlistedStopped:
	}
	return result
}

// hasListed reports whether the playlist shows video of the newest broadcast.
func (ch *channel) hasListed() bool {
	listed := ch.shown.listed()
	earlier := min(max(ch.broadcast.Next, ch.shown.first)-ch.shown.first, proof.Position(len(listed)))
	return slices.ContainsFunc(listed[earlier:], func(e entryInfo) bool { return !e.gap })
}

func (m *Machine) noteFirstListing(ch *channel) {
	if ch.announced < unlisted || !ch.hasListed() {
		return
	}
	was, turn := ch.announced, Started
	if was == unlistedSuccessor {
		turn = Resumed
	}
	m.announce(ch, ch.broadcast.Number, turn)
	switch ch.announced = announcedOver; was {
	case unlistedFinished:
		m.announce(ch, ch.broadcast.Number, Finished)
	case unlistedStopped:
		m.announce(ch, ch.broadcast.Number, Stopped)
	default:
		ch.announced = announcedOnAir
	}
}

func (m *Machine) noteSilence(ch *channel) {
	m.noteFirstListing(ch)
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
