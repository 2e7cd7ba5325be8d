package playlist

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
)

// This file keeps a reconnect window from closing on a sender that may be back, and has yet to start its broadcast.
// See journal/bugs/ingest/window-closes-on-a-returned-encoder.md.

const (
	// A hold is renewed once less than RosterFillsIn of it is left. So a sender has that long to be heard, once gateways are back.
	windowHold = RosterFillsIn + time.Second
	// longestHold is how long past its window a playlist keeps its last entries.
	longestHold = playview.Overstay
)

// WindowsToHold names the channels that need a HoldWindow: their window is about to close, and an encoder has connected, or could not be heard of.
func (r *Roster) WindowsToHold(now time.Time, m *Machine, anyGateway bool) (names []string) {
	if m.version < version.V9 {
		return nil
	}
	isNewcomer := func(h heardReport) bool { return h.Newcomer && h.connected(now) }
	for _, ch := range m.timerHeap {
		if ch.waitsForSender() && ch.playlistEnds() < min(m.now.Add(RosterFillsIn), ch.windowRunsOut().Add(longestHold)) &&
			(!anyGateway || slices.ContainsFunc(r.channels[ch.name], isNewcomer)) {
			names = append(names, ch.name)
		}
	}
	return names
}

// playlistEnds is when its window closes, unless a sender is heard.
func (ch *channel) playlistEnds() playview.Time {
	if ch.phase == onAir {
		return max(ch.windowCloses(), ch.silentSince().Add(playview.Silence))
	}
	return ch.windowCloses()
}

// holdWindow runs HoldWindow.
func (m *Machine) holdWindow(ch *channel, cmd *pb.HoldWindow) Result {
	if m.version < version.V9 {
		return Result{Refusal: playview.ErrInvalid}
	}
	if cmd.GetStillSending() {
		ch.noteStillSending(m.now)
	} else if ch.waitsForSender() {
		ch.reconnect.heldUntil = min(m.now.Add(windowHold), ch.windowRunsOut().Add(longestHold))
	}
	return Result{}
}
