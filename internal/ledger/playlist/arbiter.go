package playlist

import (
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file decides who may take a channel. The order in which gateways read their senders says nothing, since any of them may have been paused.

const (
	// UnreadLimit is how long a first segment may have lain unread at its gateway, and still show that its sender is there.
	UnreadLimit = time.Second
	// sameMoment covers the error in two gateways' words on when their senders connected.
	sameMoment = 500 * time.Millisecond
	// A stream that is still there ends a segment every streamPace, and the group has heard of that within settling.
	streamPace, settling = 2400 * time.Millisecond, time.Second
)

// A Sender is what a gateway knows of whoever asks for a broadcast. The Start's Ingested is when it connected.
type Sender struct {
	// UnreadMs is how long its first segment may have lain unread, while the gateway was not running.
	UnreadMs uint32
	// Follows is the number of its last broadcast, or 0.
	Follows uint64
	// Yields says that its first segment does not show that it can stay on air. Gone says that its connection has broken since.
	Yields, Gone bool
	// Ends counts the orders to end the channel that came before it. UncountedEnds of those are the cell's, which the catalog lacks.
	Ends, UncountedEnds uint64
	// Connection is that of its session's handshake, or 0.
	Connection uint64
	Switch
}

func (s Sender) catalogEnds() uint64 { return s.Ends - min(s.UncountedEnds, s.Ends) }

// An arbiter decides which sender has a channel. Of the channel it sees only an airState.
type arbiter struct {
	// The newest connected at this reading of its gateway's clock, which was since on the group's.
	connected Reading
	since     playview.Time
	// ends is the catalog's count as the newest broadcast began. No end up to that is meant for it.
	ends uint64
	// newest says how it came to be on air. takenOver is when a newcomer last replaced a sender that was on air, or 0.
	newest    Switch
	takenOver playview.Time
}

// An airState is what the arbiter is told of a channel's newest broadcast.
type airState struct {
	// broadcast is 0 if there has been none. heard is when it last opened a position.
	broadcast uint64
	heard     playview.Time
	// sending says that it counts as on air, and uploaded that it comes by HTTP uploads.
	sending, ended, uploaded bool
	// controlEnds counts all that the channel's ChannelControl has.
	controlEnds uint64
}

// isFollowedBy reports whether a Start is from the sender that is on air.
func (air airState) isFollowedBy(cmd *start) bool {
	return cmd.Sender.Follows != 0 && cmd.Sender.Follows == air.broadcast && !air.ended
}

// admit refuses a Start, or makes its sender the newest.
func (s *arbiter) admit(now playview.Time, cmd *start, air airState) playview.Refusal {
	if air.isFollowedBy(cmd) {
		s.ends = cmd.Sender.catalogEnds()
		return 0 // It replaces only itself, however long it has lain unread.
	}
	if cmd.Sender.Reason.fromStandby() {
		return s.admitStandby(now, cmd, air)
	}
	since, unread := cmd.began(now), time.Duration(cmd.Sender.UnreadMs)*time.Millisecond
	recent, contested := air.broadcast != 0 && now < air.heard.Add(playview.OffAir), air.sending
	switch {
	case cmd.Sender.Gone && recent:
		return playview.ErrFenced
	case unread >= deadlines.Gap, unread > UnreadLimit && recent:
		return playview.ErrStale
	case contested && (cmd.Sender.Follows != 0 || s.since > since.Add(sameMoment)):
		return playview.ErrFenced
	case contested && cmd.Sender.Yields:
		if refusal := air.yield(now, since, cmd.UploadEpoch == 0 && !air.uploaded); refusal != 0 {
			return refusal
		}
	}
	if s.setNewest(now, cmd); contested && air.broadcast != 0 && cmd.Sender.Reason == Newest {
		s.takenOver = now
	}
	return 0
}

// admitStandby is admit for a standby. Of several that saw the same failure, the first wins.
func (s *arbiter) admitStandby(now playview.Time, cmd *start, air airState) playview.Refusal {
	if cmd.Sender.Replaces != air.broadcast || cmd.Sender.Ends < air.controlEnds {
		return playview.ErrFenced
	}
	s.setNewest(now, cmd)
	return 0
}

func (s *arbiter) setNewest(now playview.Time, cmd *start) {
	s.connected, s.since, s.ends, s.newest = cmd.Ingested, cmd.began(now), cmd.Sender.catalogEnds(), cmd.Sender.Switch
}

// began returns when a Start's sender connected.
func (cmd *start) began(now playview.Time) playview.Time {
	return now - min(now, playview.Time(cmd.AgeMs))
}

// yield refuses a first segment that is no cause to replace a sender, if one is there. A stream that has not been heard
// since the new one connected may be that very encoder, which has moved or reconnected. Its next segment shows that.
// streams says that neither is an uploader.
func (air airState) yield(now, since playview.Time, streams bool) playview.Refusal {
	switch {
	case air.broadcast == 0:
		return 0
	case !streams || air.heard > since.Add(settling) || now <= since.Add(settling):
	case now < air.heard.Add(streamPace+settling):
		return playview.ErrOnItsWay
	default:
		return 0
	}
	return playview.ErrYields
}

// redate charges the newest sender's age for the time that the group's clock did not count. If that is unknown, it keeps nobody out.
func (s *arbiter) redate(now playview.Time, clocks map[uint64]int64) {
	if ms, known := clocks[s.connected.Clock]; known {
		s.since = min(s.since, now-min(now, playview.Time(max(ms-s.connected.Ms, 0))))
	} else {
		s.since = 0
	}
}
