package playlist

import (
	"maps"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file has a group's leader hand out the slates that are due. Nothing of it is logged.

const (
	// AskForSlatesEvery is how often each gateway asks each leader whose group HasSlates.
	AskForSlatesEvery = 500 * time.Millisecond
	// A process that reports its encoders is taken for dead after processLostAfter. That outlasts its move to another gateway.
	processLostAfter = 4 * time.Second
	// keyframeWait is how much longer than its last an uploader's next file may be.
	keyframeWait = 10 * time.Second
	// An order that has not been carried out goes to another gateway after reorderAfter, and to the same after twice that.
	reorderAfter = time.Second
	// scanEvery bounds the leader's work, however many gateways ask.
	scanEvery      = 100 * time.Millisecond
	maxSlateOrders = 256
)

// slateOrders is the part of a Roster that knows who makes slates.
type slateOrders struct {
	// makers has the gateways that ask, by their clocks. askedSince is since when some gateway has done so without a break.
	makers            map[uint64]time.Time
	askedSince, asked time.Time
	// due has the channels that were due for a slate when they were scanned, and given each one's last order.
	due     []string
	scanned time.Time
	given   map[string]givenOrder
}

type givenOrder struct {
	maker, position uint64
	at              time.Time
}

// SlateOrders returns the slates that a gateway should make now. A channel's go to the same one while it keeps making them.
func (r *Roster) SlateOrders(now time.Time, m *Machine, maker uint64) (orders []*pb.SlateOrder) {
	o := &r.slates
	o.noteAsked(now, maker)
	if now.Sub(o.scanned) >= scanEvery {
		r.scanForSlates(now, m)
	}
	for _, name := range o.due {
		ch := m.channels[name]
		if len(orders) < maxSlateOrders && ch != nil && o.mayGive(now, name, maker, uint64(ch.next())) && r.isSlateDue(now, m, ch) {
			o.given[name] = givenOrder{maker, uint64(ch.next()), now}
			orders = append(orders, &pb.SlateOrder{Channel: name, Broadcast: ch.broadcast.Number, Position: uint64(ch.next()), Index: ch.reconnect.slates.count})
		}
	}
	return orders
}

// HasSlates reports whether any channel would get a slate if its sender left.
func (m *Machine) HasSlates() bool {
	return slices.ContainsFunc(m.timerHeap, func(ch *channel) bool { return ch.reconnect.Slate })
}

func (o *slateOrders) noteAsked(now time.Time, maker uint64) {
	if o.makers == nil {
		o.makers, o.given = map[uint64]time.Time{}, map[string]givenOrder{}
	}
	if now.Sub(o.asked) > 3*AskForSlatesEvery {
		o.askedSince = now
	}
	o.asked, o.makers[maker] = now, now
}

func (r *Roster) scanForSlates(now time.Time, m *Machine) {
	o := &r.slates
	o.due, o.scanned = o.due[:0], now
	for _, ch := range m.timerHeap {
		if r.isSlateDue(now, m, ch) {
			o.due = append(o.due, ch.name)
		}
	}
	maps.DeleteFunc(o.makers, func(_ uint64, asked time.Time) bool { return now.Sub(asked) > reorderAfter })
	maps.DeleteFunc(o.given, func(_ string, g givenOrder) bool { return now.Sub(g.at) > playview.OffAir })
}

func (o *slateOrders) mayGive(now time.Time, channel string, maker, position uint64) bool {
	last, given := o.given[channel]
	_, stillAsks := o.makers[last.maker]
	switch {
	case !given:
		return true
	case last.position != position:
		return last.maker == maker || !stillAsks
	case last.maker == maker:
		return now.Sub(last.at) >= 2*reorderAfter
	}
	return now.Sub(last.at) >= reorderAfter
}

func (r *Roster) isSlateDue(now time.Time, m *Machine, ch *channel) bool {
	return ch.reconnect.Slate && ch.slateDue() <= m.now && r.SenderIsGone(now, m, ch.name)
}

// SenderIsGone reports whether no encoder of a channel is connected, as far as a leader can know. A stalled one is still reported.
func (r *Roster) SenderIsGone(now time.Time, m *Machine, channel string) bool {
	r.noteEpoch(now, m)
	ch := m.channels[channel]
	if !ch.hasBroadcast() || slices.ContainsFunc(r.channels[channel], func(h heardReport) bool { return h.connected(now) }) {
		return false
	}
	s := m.airStatus(channel)
	if r.addSender(now, m, s); s.Over {
		return true
	}
	// Reports come through gateways, so their lack says nothing while those have only just found this leader.
	if now.Before(r.filled) || now.Sub(r.slates.askedSince) < RosterFillsIn {
		return false
	}
	// A publisher's or an uploader's silence may be a stall of its uplink.
	patience := max(playview.OffAir, time.Duration(s.UploadMs)*time.Millisecond+keyframeWait)
	if s.Reports {
		patience = processLostAfter
	}
	return int64(s.SinceKeepaliveMs) >= patience.Milliseconds()
}
