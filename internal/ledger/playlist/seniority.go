package playlist

import (
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
)

// This file dates a channel for package rank. It keeps its date through restarts, failovers and refusals, but not through
// a time off air. Or a tenant could hold early places with idle broadcasts, and push others out by resuming them.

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

// noteReturn follows a command, before which the channel had not been heard lately.
func (m *Machine) noteReturn(ch *channel) {
	if m.version >= version.V9 && ch.heardLately(m.now) && m.date > ch.sinceMs() {
		ch.returnedUnixMs = m.date
	}
}

// SinceMs returns when a channel came on air, in Unix ms, or 0 if it is off air.
func (m *Machine) SinceMs(channel string) uint64 {
	if ch := m.channels[channel]; ch.hasBroadcast() && ch.heardLately(m.now) {
		return ch.sinceMs()
	}
	return 0
}
