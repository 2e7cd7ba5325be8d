package playlist

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// A listing waits behind any undecided position. If a long outage begins then, the next leader shows it just before a leap
// takes it away. This file takes such listings out of their channel's usage.

// unseenUsage is that of a channel's newest listings, for as long as a leap would remove them unseen.
type unseenUsage struct {
	Usage
	// They were decided in epoch, and the last of them is at last.
	epoch uint64
	last  proof.Position
}

// decide is channel.decide, which also notes a new listing as unseen.
func (m *Machine) decide(ch *channel, hour uint32, seg *segment, cmd *pb.Decide) Result {
	_, earlier := ch.lookUp(seg.Position)
	r := ch.decide(m.now, hour, seg, cmd)
	if earlier != nil || r.Entry == nil || r.Entry.Gap() {
		return r
	}
	if ch.unseen.last < ch.shown.next() || ch.unseen.Hour != hour {
		ch.unseen = unseenUsage{Usage: Usage{Hour: hour}}
	}
	ch.unseen.include(Usage{Ms: uint64(r.Entry.DurationMs), Price: cmd.Price})
	ch.unseen.epoch, ch.unseen.last = m.epoch, max(ch.unseen.last, seg.Position)
	return r
}

// forgetSeen follows every change. Listings that their own leader has shown stay counted, or a sender could erase its usage by leaps.
func (m *Machine) forgetSeen(ch *channel) {
	if ch.unseen.last < ch.shown.next() && ch.unseen.epoch == m.epoch {
		ch.unseen = unseenUsage{}
	}
}

// leapAndUncount is leap, which also takes back the usage of the unseen listings that it removes.
func (m *Machine) leapAndUncount(ch *channel, broadcast uint64, reached proof.Position, out *Outcome) Result {
	unseen, next := ch.unseen, ch.next()
	r := m.leap(ch, broadcast, reached, out)
	if newest := &ch.usage.newest; ch.shown.next() > next && unseen.Hour != 0 && unseen.Hour == newest.Hour {
		newest.Ms, newest.Price, ch.unseen = newest.Ms-unseen.Ms, newest.Price-unseen.Price, unseenUsage{}
	}
	return r
}

func (u unseenUsage) proto() *pb.UnseenUsage {
	if u == (unseenUsage{}) {
		return nil
	}
	return &pb.UnseenUsage{Hour: u.Hour, Ms: u.Ms, Price: u.Price, Epoch: u.epoch, Last: uint64(u.last)}
}

func unseenUsageOf(m *pb.UnseenUsage) unseenUsage {
	return unseenUsage{Usage{m.GetHour(), m.GetMs(), m.GetPrice()}, m.GetEpoch(), proof.Position(m.GetLast())}
}
