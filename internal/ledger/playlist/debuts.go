package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A debut is a broadcast that is over and has shown nothing yet, though it has pending positions. If one of them is listed, it is announced then.
type debut struct {
	broadcast   uint64
	from, to    proof.Position
	first, last Turn
}

func (d *debut) Fields(c *canon.Codec) {
	canon.U64(c, &d.broadcast)
	canon.U64(c, &d.from)
	canon.U64(c, &d.to)
	canon.U8(c, &d.first)
	canon.U8(c, &d.last)
}

// putOff keeps the notices of a broadcast that was so announced, and whose positions end before to.
func (m *Machine) putOff(ch *channel, b Broadcast, was announced, to proof.Position, last Turn) {
	if m.batch.beforeV5 {
		return
	}
	d := debut{b.Number, b.Next, to, Started, last}
	switch was {
	case unlistedSuccessor:
		d.first = Resumed
	case unlistedFinished:
		d.last = Finished
	case unlistedStopped:
		d.last = Stopped
	case unlisted:
	default:
		d.from = to
	}
	ch.debuts = append(ch.debuts, d)
	for i := range ch.debuts {
		ch.debuts[i].to = min(ch.debuts[i].to, to) // A start may take positions back.
	}
	ch.debuts = slices.DeleteFunc(ch.debuts, func(d debut) bool { return d.to <= max(d.from, ch.shown.next()) })
}

// announceShown makes the notices that are due when an entry is shown.
func (m *Machine) announceShown(ch *channel, e *Entry) {
	if e.Gap() && ch.announcesGaps {
		m.post(Notice{Subject: ch.name, Turn: Gapped, Position: e.Position})
	}
	if len(ch.debuts) == 0 || e.Position < ch.debuts[0].from || e.Gap() && e.Position+1 < ch.debuts[0].to {
		return
	}
	d := ch.debuts[0]
	if ch.debuts = ch.debuts[1:]; e.Gap() {
		return
	}
	m.post(Notice{Subject: ch.name, Broadcast: d.broadcast, Turn: d.first})
	m.post(Notice{Subject: ch.name, Broadcast: d.broadcast, Turn: d.last})
	switch {
	case d.last != Replaced:
	case len(ch.debuts) > 0:
		ch.debuts[0].first = Resumed
	case ch.announced == unlisted:
		ch.announced = unlistedSuccessor
	}
}
