package playlist

import (
	"cmp"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// A restore takes a group back to its backup, but the webhook's service has heard what came after. So ledger nodes
// keep what it has taken in their change logs, and the restored group is given each channel's last, and every conviction.

// A DeliveredEvent is a webhook event that the service has acknowledged: a broadcast's start or end, or a conviction.
type DeliveredEvent struct {
	// Channel is the worker's key, if Convicted.
	Channel   string `json:"channel"`
	Broadcast uint64 `json:"broadcast"`
	Times     uint32 `json:"resumes"`
	OnAir     bool   `json:"on_air"`
	Convicted bool   `json:"convicted,omitempty"`
}

func deliveredEventOf(subject string, broadcast uint64, turn Turn, times uint32) DeliveredEvent {
	return DeliveredEvent{subject, broadcast, times, turn == Started || turn == Resumed, turn == Convicted}
}

func (n *Notice) delivered() DeliveredEvent {
	return deliveredEventOf(n.Subject, n.Broadcast, n.Turn, n.Times)
}

// Compare orders two of one channel as they were made.
func (t DeliveredEvent) Compare(other DeliveredEvent) int {
	ended := func(t DeliveredEvent) int {
		if t.OnAir {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(t.Broadcast, other.Broadcast), cmp.Compare(t.Times, other.Times), ended(t)-ended(other))
}

// Command returns the one that gives it to its group.
func (t DeliveredEvent) Command() *pb.Command {
	delivered := &pb.DeliveredEvent{Broadcast: t.Broadcast, Turn: uint32(t.turn()), Times: t.Times}
	return &pb.Command{Channel: t.Channel, Op: &pb.Command_DeliveredEvent{DeliveredEvent: delivered}}
}

func (t DeliveredEvent) turn() Turn {
	switch {
	case t.OnAir:
		return Started
	case t.Convicted:
		return Convicted
	}
	return Lost
}

// hasAnnounced reports whether a channel's notices have got as far as this one.
func (ch *channel) hasAnnounced(t DeliveredEvent) bool {
	if !ch.hasBroadcast() || ch.announced >= unlisted {
		return ch.hasBroadcast() && ch.broadcast.Number > t.Broadcast
	}
	return DeliveredEvent{Broadcast: ch.broadcast.Number, Times: ch.resumes, OnAir: ch.announced == announcedOnAir}.Compare(t) >= 0
}

// catchUp runs DeliveredEvent. It drops the notices that the service has had, and ends a broadcast that the group has forgotten.
func (m *Machine) catchUp(t DeliveredEvent, out *Outcome) {
	queue := &m.outbox.letters[t.turn().queue()]
	if t.Convicted {
		*queue = slices.DeleteFunc(*queue, func(l letter) bool { return l.delivered() == t })
		m.outbox.isNews(m.now, t.Channel, &Report{Turn: Convicted, Times: t.Times}) // Gateways report it again for as long as its bond is held.
		return
	}
	*queue = slices.DeleteFunc(*queue, func(l letter) bool { return l.Subject == t.Channel && l.delivered().Compare(t) <= 0 })
	ch := m.channels[t.Channel]
	if ch.hasAnnounced(t) {
		return
	}
	if ch != nil {
		ch.announced, ch.debuts = announcedOver, nil
		defer m.settle(ch, out)
	}
	if ch != nil && ch.broadcast.Number == t.Broadcast && ch.phase != ended {
		// A publisher may go on with it, so it is lost or resumed by the usual rule.
		if ch.announced, ch.resumes = announcedOnAir, t.Times; !t.OnAir {
			ch.announced, ch.heard = announcedLost, min(ch.heard, m.now-min(m.now, playview.Time(0).Add(playview.OffAir)))
		}
		return
	}
	if t.OnAir && !slices.ContainsFunc(*queue, func(l letter) bool { return l.Subject == t.Channel }) {
		m.post(Notice{Subject: t.Channel, Broadcast: t.Broadcast, Turn: Lost, Times: t.Times})
	}
}
