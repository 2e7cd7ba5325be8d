package playlist

import (
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file lets a broadcast go on after an outage in which it lost more positions than a channel can hold.
// Whatever a sender claims, that takes the memory of MaxAhead gaps and one notice.

const (
	// MaxLeap is about a day of segments. It bounds one leap, and the notices of a channel's leaps that wait.
	MaxLeap = 43_200
	// keptGaps is how many of the lost positions the playlist shows. The rest of MaxAhead is for the segments in flight.
	keptGaps = playview.MaxAhead - 16
)

// leap makes gaps of a broadcast's positions up to keptGaps before the one that it has reached. Those that the group
// has never heard of are not stored: they leave the playlist at once, with all before them.
func (m *Machine) leap(ch *channel, broadcast uint64, reached proof.Position, out *Outcome) Result {
	switch {
	case broadcast != ch.broadcast.Number:
		return Result{Refusal: playview.ErrFenced}
	case ch.checkPosition(reached) != playview.ErrTooFarAhead:
		return Result{} // Another segment has made the leap.
	case reached-ch.shown.next() > MaxLeap:
		m.interrupt(ch)
		return Result{Refusal: playview.ErrTooFarAhead}
	}
	to := reached - keptGaps
	for i := range ch.pending {
		if ch.pending[i].entry.Position < to {
			ch.gap(m.now, i)
		}
	}
	m.settle(ch, out)
	if from := ch.shown.next(); from < to {
		m.announceLeap(ch, from, to)
		m.chronicleGaps(ch, from, to)
		ch.shown.skipTo(to)
		out.Changed = append(out.Changed, ch.name)
	}
	return Result{}
}

// interrupt announces the end of a broadcast that is too far ahead to go on. Its sender will start another.
// If it was only mistaken about its position, and goes on, the broadcast is resumed as a lost one is.
func (m *Machine) interrupt(ch *channel) {
	if ch.announced != announcedOnAir || m.version < version6 {
		return
	}
	m.announce(ch, ch.broadcast.Number, outbox.Interrupted)
	ch.announced, ch.heard = announcedLost, min(ch.heard, m.now-min(m.now, playview.Time(0).Add(playview.OffAir)))
}

func (m *Machine) announceLeap(ch *channel, from, to proof.Position) {
	if !ch.announcesGaps {
		return
	}
	lost := uint64(to - from)
	told := min(lost, MaxLeap-min(m.outbox.WaitingGaps(ch.name), MaxLeap))
	if m.outbox.CountDropped(lost - told); told > 0 {
		m.postAbout(ch, outbox.Notice{Turn: outbox.Gapped, Position: to - proof.Position(told), Times: uint32(told - 1)})
	}
}

// leap is skipTo for a restore. No feed may have an entry from before it, or recorders would take all the positions between for lost.
func (s *window) leap(to proof.Position) {
	if s.skipTo(to); s.forgotten != nil {
		*s.forgotten = nil
	}
}

// skipTo empties the window, whose next entry is then at that position.
func (s *window) skipTo(to proof.Position) {
	for _, e := range s.listed() {
		if e.Discontinuity {
			s.Discontinuities++
		}
	}
	s.removed, s.First = len(s.infos), to
	s.forget(s.removed)
	s.Revision++
}
