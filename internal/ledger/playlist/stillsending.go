package playlist

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
)

// This file keeps a playlist open while its sender's segments are refused, and so never reach the group.
// See journal/bugs/overload/long-refusal-ends-the-playlist.md.

// sendingHold is how long a leader's word lasts. It is long, since the ledger may be what is overloaded.
const sendingHold = 20 * time.Second

// StillSending names the channels that need a HoldWindow which says so: no segment has come for a while, and their senders are reported as sending.
func (r *Roster) StillSending(now time.Time, m *Machine) (names []string) {
	if m.version < version.V9 {
		return nil
	}
	for _, ch := range m.timerHeap {
		if ch.phase != onAir || m.now < max(ch.heard.Add(sendingHold), ch.reconnect.sendingUntil) || m.now >= ch.lastSendingHold() {
			continue
		}
		if slices.ContainsFunc(r.channels[ch.name], func(h heardReport) bool { return h.Broadcast == ch.broadcast.Number && h.isSending(now) }) {
			names = append(names, ch.name)
		}
	}
	return names
}

// isSending allows for an uploader, of which there is word only with each file.
func (h heardReport) isSending(now time.Time) bool {
	return !h.Gone && now.Sub(h.at)+time.Duration(h.SilentMs)*time.Millisecond < playview.OffAir
}

// lastSendingHold is the latest for which gateways keep the bytes of the last entries.
func (ch *channel) lastSendingHold() playview.Time {
	return ch.heard.Add(playview.MaxReconnectWindow - ch.reconnect.Window)
}

func (ch *channel) noteStillSending(now playview.Time) {
	if ch.hasBroadcast() && ch.phase == onAir {
		ch.reconnect.sendingUntil = min(now.Add(sendingHold), ch.lastSendingHold())
	}
}

// silentSince is when the time began that closes its playlist.
func (ch *channel) silentSince() playview.Time { return max(ch.heard, ch.reconnect.sendingUntil) }
