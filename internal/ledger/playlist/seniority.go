package playlist

import (
	"iter"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file dates a channel for package rank. It keeps its date through restarts, failovers and outages, for as long as it lists segments for
// half of the time. Or a tenant could hold early places with broadcasts that are idle or nearly so, and push others out by resuming them.

// mostCredit is how long an established channel keeps its place while it shows only gaps, which may be the network's fault.
const mostCredit = 2 * time.Minute

// sinceMs returns when the channel last came on air.
func (ch *channel) sinceMs() uint64 { return max(ch.startedUnixMs, ch.returnedUnixMs) }

// shownSinceMs is for the channel's View.
func (ch *channel) shownSinceMs() uint64 {
	if ch.shown.Ended {
		return 0
	}
	return ch.sinceMs()
}

func (ch *channel) heardLately(now playview.Time) bool { return now < ch.heard.Add(playview.OffAir) }

func (ch *channel) holdsPlace(now playview.Time) bool {
	return ch.heardLately(now) && (ch.placeHeldUntil == 0 || now < ch.placeHeldUntil)
}

// holdPlace takes each entry as it is shown. A gap earns nothing, since a sender can make those for free.
func (ch *channel) holdPlace(now playview.Time, e *playview.Entry) {
	if ch.placeHeldUntil != 0 && !e.Slate && !e.Gap() {
		ch.placeHeldUntil = min(ch.placeHeldUntil+2*playview.Time(e.DurationMs), now.Add(mostCredit))
	}
}

// redate follows a command, before which the channel's SinceMs was as given.
func (m *Machine) redate(ch *channel, was uint64) {
	if m.version < version.V9 || !ch.hasBroadcast() || !ch.heardLately(m.now) {
		return
	}
	if was == 0 && m.date > ch.sinceMs() {
		ch.returnedUnixMs = m.date
	}
	if was != ch.sinceMs() || ch.placeHeldUntil == 0 {
		ch.placeHeldUntil = m.now.Add(playview.OffAir)
	}
}

// SinceMs returns when a channel came on air, in Unix ms, or 0 if it is off air.
func (m *Machine) SinceMs(channel string) uint64 {
	if ch := m.channels[channel]; ch.hasBroadcast() && ch.holdsPlace(m.now) {
		return ch.sinceMs()
	}
	return 0
}

// OnAir yields each channel that is, with its SinceMs.
func (m *Machine) OnAir() iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for _, ch := range m.timerHeap {
			if ch.phase == onAir && ch.holdsPlace(m.now) && !yield(ch.name, ch.sinceMs()) {
				return
			}
		}
	}
}

// IsUntaken reports whether a segment is of its channel's newest broadcast, and no gateway has begun on its position or decided it.
func (m *Machine) IsUntaken(channel string, seg *pb.Segment) bool {
	ch, p := m.channels[channel], proof.Position(seg.GetPosition())
	if !ch.hasBroadcast() || seg.GetBroadcast() != ch.broadcast.Number || ch.checkPosition(p) != 0 {
		return false
	}
	s := ch.slot(p)
	return p >= ch.next() || s != nil && s.holder == 0 && !s.decided
}
