package playlist

import (
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Summary describes a channel for operators.
type Summary struct {
	Channel   string
	Broadcast uint64
	// Live is false once viewers have been told that the broadcast ended, or would have been but for its reconnect window.
	Live bool
	// OnAir is false as soon as the broadcast has ended, or has been silent for the time OffAir.
	OnAir bool
	// First and Next bound the playlist.
	First, Next proof.Position
	// Pending counts the positions after the playlist that viewers cannot see yet.
	Pending uint32
	// Gaps counts those in the playlist.
	Gaps   uint32
	Ladder []proof.Profile
	// LostMs is how long the broadcast has been silent, if it timed out and nobody ended it. Otherwise it is 0.
	LostMs uint64
	// StartedUnixMs is when it came on air, or 0 if it is off air. A change of encoder keeps it. Only Describe sets it.
	StartedUnixMs uint64
	// Reconnecting says that it is off air, and within its reconnect window. Only Describe sets it, and then StartedUnixMs too.
	Reconnecting bool
}

// Fields implements canon.Value.
func (s *Summary) Fields(c *canon.Codec) {
	c.String(&s.Channel)
	canon.U64(c, &s.Broadcast)
	c.Bool(&s.Live)
	c.Bool(&s.OnAir)
	canon.U64(c, &s.First)
	canon.U64(c, &s.Next)
	canon.U32(c, &s.Pending)
	canon.U32(c, &s.Gaps)
	canon.List(c, &s.Ladder, proof.MaxRenditions)
	canon.U64(c, &s.LostMs)
}

// Empty reports whether the group has no channel.
func (m *Machine) Empty() bool { return len(m.channels) == 0 }

// Summaries describes every channel, in no order.
func (m *Machine) Summaries() []Summary {
	all := make([]Summary, 0, len(m.channels))
	for _, ch := range m.channels {
		if ch.broadcast.Number > 0 && !ch.placement.released {
			all = append(all, ch.summary(m.now))
		}
	}
	return all
}

// Describe returns one channel's summary and usage. The summary is empty if the group knows of no broadcast, as it may not after a restore.
func (m *Machine) Describe(channel string) (Summary, AccountUsage) {
	ch := m.channels[channel]
	if ch == nil {
		return Summary{Channel: channel}, AccountUsage{}
	} else if !ch.hasBroadcast() {
		return Summary{Channel: channel}, ch.accountUsage()
	}
	s := ch.summary(m.now)
	s.Broadcast, s.Reconnecting = ch.publicNumber(), ch.reconnect.paused && !s.OnAir
	if s.OnAir || s.Reconnecting {
		s.StartedUnixMs = ch.startedUnixMs
	}
	return s, ch.accountUsage()
}

func (ch *channel) summary(now playview.Time) Summary {
	v := &ch.shown
	s := Summary{
		Channel: ch.name, Broadcast: ch.broadcast.Number, Live: !v.Ended && (ch.phase == onAir || !ch.waitsForSender()), OnAir: ch.sending(now),
		First: v.First, Next: v.next(), Pending: uint32(len(ch.pending)), Ladder: v.Ladder,
	}
	if ch.phase == silent {
		s.LostMs = uint64(now - ch.heard)
	}
	for _, e := range v.listed() {
		if e.Gap {
			s.Gaps++
		}
	}
	return s
}
