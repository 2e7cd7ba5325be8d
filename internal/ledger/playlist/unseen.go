package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A listing waits behind any undecided position. If a long outage begins then, the next leader shows it just before a leap
// takes it away. This file takes such listings out of their channel's usage.

// An unseenListing is one that no leader has shown, or only a later one than decided it.
type unseenListing struct {
	Usage
	epoch    uint64
	position proof.Position
}

// unseenUsage has a channel's. Freeze relies on listings never being changed in place.
type unseenUsage struct {
	listings []unseenListing
	// sum takes their place before version 7.
	sum unseenListing
}

func (u *unseenUsage) forget(seen func(unseenListing) bool) {
	if slices.ContainsFunc(u.listings, seen) {
		u.listings = append([]unseenListing(nil), slices.DeleteFunc(slices.Clone(u.listings), seen)...)
	}
}

// decide is channel.decide, which also notes a new listing as unseen.
func (m *Machine) decide(ch *channel, hour uint32, seg *segment, cmd *pb.Decide) Result {
	_, earlier := ch.lookUp(seg.Position)
	ch.hearMarks(seg, cmd.Marks)
	r := ch.decide(m.now, hour, seg, cmd, m.version)
	if r.Entry != nil {
		r.Visibility = ch.visibility(seg.Position)
	}
	if r.Entry != nil && (earlier == nil || earlier.Gap()) {
		ch.cues.settleItems(m.now, r.Entry, cmd)
	}
	if earlier != nil || r.Entry == nil || r.Entry.Gap() {
		return r
	}
	if m.version >= version.V8 {
		ch.listers.add(m.now, seg.Position, seg.Ingested.Clock)
		ch.takeReconnectSettings(cmd.Reconnect)
	}
	listing := unseenListing{Usage{hour, uint64(r.Entry.DurationMs), cmd.Price}, m.epoch, seg.Position}
	if m.version < version7 {
		m.sumUnseen(ch, listing)
		return r
	}
	unstated := Usage{Hour: hour, Ms: uint64(cmd.UnstatedMs)}
	ch.usage.add(unstated)
	listing.include(unstated)
	ch.unseen.forget(func(l unseenListing) bool { return l.position < ch.shown.next() })
	if seg.Position > ch.shown.next() {
		ch.unseen.listings = append(slices.Clip(ch.unseen.listings), listing)
	}
	return r
}

// forgetSeen follows every change. Listings that their own leader has shown stay counted.
func (m *Machine) forgetSeen(ch *channel) {
	seen := func(l unseenListing) bool { return l.position < ch.shown.next() && l.epoch == m.epoch }
	if ch.unseen.forget(seen); seen(ch.unseen.sum) || m.version >= version7 {
		ch.unseen.sum = unseenListing{}
	}
}

// leapAndUncount is leap, which also takes back the usage of the unseen listings that it removes.
func (m *Machine) leapAndUncount(ch *channel, broadcast uint64, reached proof.Position, out *Outcome) Result {
	// With no outage since its listing, it is the sender's own leap that hides a segment. Recorders still get that.
	hidden := slices.DeleteFunc(slices.Clone(ch.unseen.listings), func(l unseenListing) bool { return l.epoch == m.epoch })
	hidden, first, next := append(hidden, ch.unseen.sum), ch.shown.First, ch.next()
	r := m.leap(ch, broadcast, reached, out)
	for _, l := range hidden {
		if ch.shown.next() > next && l.epoch != 0 && l.position >= first {
			ch.listers.remove(l.position)
		}
		if newest := &ch.usage.newest; ch.shown.next() > next && l.Hour != 0 && l.Hour == newest.Hour {
			newest.Ms, newest.Price, ch.unseen = newest.Ms-l.Ms, newest.Price-l.Price, unseenUsage{}
		}
	}
	return r
}

func (l unseenListing) proto() *pb.UnseenUsage {
	return &pb.UnseenUsage{Hour: l.Hour, Ms: l.Ms, Price: l.Price, Epoch: l.epoch, Last: uint64(l.position)}
}

func unseenListingOf(m *pb.UnseenUsage) unseenListing {
	return unseenListing{Usage{m.GetHour(), m.GetMs(), m.GetPrice()}, m.GetEpoch(), proof.Position(m.GetLast())}
}

func (u unseenUsage) proto() *pb.UnseenUsage {
	if u.sum == (unseenListing{}) && len(u.listings) == 0 {
		return nil
	}
	m := u.sum.proto()
	m.Listings = pbconv.Slice(u.listings, unseenListing.proto)
	return m
}

func unseenUsageOf(m *pb.UnseenUsage) unseenUsage {
	return unseenUsage{pbconv.Slice(m.GetListings(), unseenListingOf), unseenListingOf(m)}
}
