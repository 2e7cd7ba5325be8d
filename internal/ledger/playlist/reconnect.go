package playlist

import (
	"cmp"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps a playlist open for a sender that has left. See journal/decisions/ingest/reconnect-window.md.

// ReconnectSettings are a channel's settings for the time after its sender has left. Each listing brings them.
type ReconnectSettings struct {
	// Window is how long the playlist stays open.
	Window time.Duration
	// Slate says that slates are listed meanwhile.
	Slate bool
}

// Proto returns nil without a window.
func (s ReconnectSettings) Proto() *pb.ReconnectSettings {
	if s.Window == 0 {
		return nil
	}
	return &pb.ReconnectSettings{WindowS: uint32(s.Window / time.Second), Slate: s.Slate}
}

func reconnectSettingsOf(m *pb.ReconnectSettings) ReconnectSettings {
	window := min(time.Duration(m.GetWindowS())*time.Second, playview.MaxReconnectWindow)
	return ReconnectSettings{window, m.GetSlate() && window > 0}
}

// A reconnectState is zero before version 8.
type reconnectState struct {
	// The settings are zero once the window has closed.
	ReconnectSettings
	// finished is when the newest broadcast's sender said that it was over, or 0.
	finished playview.Time
	// heldUntil is when the last HoldWindow lapses.
	heldUntil playview.Time
	// sendingUntil is how long its sender counts as sending, by a leader's word, though no segment of it has been opened.
	sendingUntil playview.Time
	// paused says that the sender has left, and that nothing of a later one has been shown.
	paused bool
	// announcedAs is the number of the earlier broadcast that the newest continues, or 0.
	announcedAs uint64
	slates      slateRun
}

// publicNumber is the newest broadcast's number in events and in the API. It stays the same through reconnects.
func (ch *channel) publicNumber() uint64 {
	return cmp.Or(ch.reconnect.announcedAs, ch.broadcast.Number)
}

// waitsForSender reports whether the channel has a reconnect window that has not closed.
func (ch *channel) waitsForSender() bool { return ch.reconnect.Window > 0 }

// takeReconnectSettings takes those of a new listing. They cannot undo an order to end.
func (ch *channel) takeReconnectSettings(m *pb.ReconnectSettings) {
	if ch.phase != ended || ch.reconnect.finished != 0 {
		ch.reconnect.ReconnectSettings = reconnectSettingsOf(m)
	}
}

// noteEnd is called before an End changes the phase. An order closes the window, and a sender's own end starts it.
func (m *Machine) noteEnd(ch *channel, cmd *pb.End) {
	switch r := &ch.reconnect; {
	case m.version < version.V8 || cmd.Broadcast != ch.broadcast.Number:
	case cmd.Stopped:
		r.ReconnectSettings, r.finished = ReconnectSettings{}, 0
	case ch.phase != ended:
		r.finished = max(m.now, 1)
	}
}

// windowRunsOut is for a broadcast that has finished or is silent.
func (ch *channel) windowRunsOut() playview.Time {
	if ch.phase == ended {
		return max(ch.heard, ch.reconnect.finished).Add(ch.reconnect.Window)
	}
	return ch.silentSince().Add(ch.reconnect.Window)
}

// windowCloses is later, if the window has been held.
func (ch *channel) windowCloses() playview.Time {
	return max(ch.windowRunsOut(), ch.reconnect.heldUntil)
}

// reconnectDue returns when advanceReconnect next has work to do.
func (ch *channel) reconnectDue() playview.Time {
	switch {
	case !ch.waitsForSender():
		return never
	case ch.phase != onAir:
		return ch.windowCloses()
	case !ch.reconnect.paused:
		return ch.heard.Add(playview.OffAir)
	}
	return never
}

// advanceReconnect closes a window whose time is up, and notes that the sender has left.
func (ch *channel) advanceReconnect(now playview.Time) {
	r := &ch.reconnect
	if ch.phase != onAir && ch.windowCloses() <= now {
		r.ReconnectSettings = ReconnectSettings{}
	}
	r.paused = ch.waitsForSender() && (r.paused || !ch.sending(now))
	ch.shown.reconnectWindow, ch.shown.sendingUntil = r.Window, r.sendingUntil
}

// markReconnected takes each entry as it is shown. Recorders go on with their recording at one that follows a pause.
func (ch *channel) markReconnected(e *playview.Entry) {
	e.Reconnected, ch.reconnect.paused = ch.reconnect.paused, false
}

// continuesBroadcast reports whether a Start, if it is admitted, goes on with the newest broadcast as far as events tell.
// A switch between the primary and the backup is announced as usual.
func (ch *channel) continuesBroadcast(cmd *start) bool {
	as := announcedOnAir
	if cmd.Announce == AnnounceNothing {
		as = announcedOver
	}
	return ch.waitsForSender() && ch.announced == as && cmd.Sender.Backup == ch.arbiter.newest.Backup
}

func (r *reconnectState) proto() *pb.ReconnectState {
	if *r == (reconnectState{}) {
		return nil
	}
	return &pb.ReconnectState{
		Settings: r.Proto(), Finished: uint64(r.finished), Paused: r.paused, AnnouncedAs: r.announcedAs,
		Slates: r.slates.count, SlatesFrom: uint64(r.slates.from), SlatesUntil: uint64(r.slates.until), HeldUntil: uint64(r.heldUntil),
		SendingUntil: uint64(r.sendingUntil),
	}
}

func reconnectStateOf(m *pb.ReconnectState) reconnectState {
	return reconnectState{
		ReconnectSettings: reconnectSettingsOf(m.GetSettings()), finished: playview.Time(m.GetFinished()), paused: m.GetPaused(), announcedAs: m.GetAnnouncedAs(),
		slates: slateRun{m.GetSlates(), proof.Position(m.GetSlatesFrom()), playview.Time(m.GetSlatesUntil())}, heldUntil: playview.Time(m.GetHeldUntil()),
		sendingUntil: playview.Time(m.GetSendingUntil()),
	}
}
