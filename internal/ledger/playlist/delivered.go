package playlist

import (
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// hasAnnounced reports whether a channel's notices have got as far as this one.
func (ch *channel) hasAnnounced(t outbox.DeliveredEvent) bool {
	if !ch.hasBroadcast() || ch.announced >= unlisted {
		return ch.hasBroadcast() && ch.broadcast.Number > t.Broadcast
	}
	return outbox.DeliveredEvent{Broadcast: ch.publicNumber(), Times: ch.resumes, OnAir: ch.announced == announcedOnAir}.Compare(t) >= 0
}

// catchUp runs DeliveredEvent. It drops the notices that the service has had, and ends a broadcast that the group has forgotten.
func (m *Machine) catchUp(t outbox.DeliveredEvent, out *Outcome) {
	if m.outbox.DropDelivered(m.now, t); t.Convicted {
		return
	}
	ch := m.channels[t.Channel]
	if ch.hasAnnounced(t) {
		return
	}
	if ch != nil {
		ch.announced, ch.debuts = announcedOver, nil
		defer m.settle(ch, out)
	}
	if ch != nil && ch.publicNumber() == t.Broadcast && ch.phase != ended {
		// A publisher may go on with it, so it is lost or resumed by the usual rule.
		if ch.announced, ch.resumes = announcedOnAir, t.Times; !t.OnAir {
			ch.announced, ch.heard = announcedLost, min(ch.heard, m.now-min(m.now, playview.Time(0).Add(playview.OffAir)))
		}
		return
	}
	if t.OnAir && !m.outbox.HasBroadcastNotice(t.Channel) {
		m.post(outbox.Notice{Subject: t.Channel, Broadcast: t.Broadcast, Turn: outbox.Lost, Times: t.Times})
	}
}
