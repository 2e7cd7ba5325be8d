package playlist

import (
	"slices"
	"time"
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
	// Ends is that of the channel's Bar, as its gateway has just read it in the money group.
	Ends uint64
}

// senders is what a channel knows of who is on air, and of who was.
type senders struct {
	// The newest connected at this reading of its gateway's clock, which was since on the group's.
	connected Reading
	since     Time
	// ends is the Sender's of the newest broadcast, which no order up to that is meant for.
	ends uint64
	// fates has the last uploads, oldest first. So many of them are earlier senders'.
	fates   []fate
	earlier uint8
	// uploaders has the last few that have sent a file, on air or not.
	uploaders []uploader
	tie       tie
}

func (s senders) clone() senders {
	s.fates, s.uploaders = slices.Clone(s.fates), slices.Clone(s.uploaders)
	return s
}

// admit refuses a Start, or has it wait, or makes its sender the newest. The result is then zero.
func (ch *channel) admit(now Time, cmd *start) Result {
	s := &ch.senders
	own := cmd.Sender.Follows != 0 && cmd.Sender.Follows == ch.broadcast.Number && ch.phase != ended
	goesOn, wasReplaced := own, !own && cmd.Sender.Follows != 0
	var u *uploader
	var w wrap
	if cmd.File.Sum != 0 {
		var r Result
		v := &visit{&cmd.File, cmd.began(now), cmd.Ingested.Clock}
		if u, r = ch.attribute(now, v); r.Refusal != 0 || r.Listed != nil {
			return r
		}
		w = ch.wrapOf(u, v)
		goesOn, wasReplaced = u.role == incumbent && ch.phase != ended, false
	}
	since, unread := cmd.began(now), time.Duration(cmd.Sender.UnreadMs)*time.Millisecond
	recent, contested := ch.hasBroadcast() && now < ch.heard.Add(OffAir), !goesOn && ch.sending(now)
	_, replay := ch.repeated(&cmd.File)
	switch {
	case unread > UnreadLimit && w != noWrap && w != wrapReady && now < since.Add(unread+catchingUp):
		return Result{Refusal: ErrUnsure}
	case goesOn && own, unread > UnreadLimit && w >= wrapAdjoins: // It replaces only itself, however long it has lain unread.
	case cmd.Sender.Gone && recent:
		return Result{Refusal: ErrFenced}
	case unread >= Deadline, unread > UnreadLimit && recent:
		return Result{Refusal: ErrStale}
	case contested && (wasReplaced || s.since > since.Add(sameMoment)):
		if u != nil {
			u.role = outsider
		}
		return Result{Refusal: ErrFenced}
	case contested && cmd.Sender.Yields && !replay:
		if refusal := ch.yield(now, since, cmd); refusal != 0 {
			return Result{Refusal: refusal}
		}
	}
	if !goesOn {
		// One whose broadcast was ended for it may well be alive.
		s.seat(u, ch.phase == ended && cmd.Sender.Ends <= s.ends)
	}
	return ch.succeed(now, cmd, goesOn)
}

// began returns when a Start's sender connected.
func (cmd *start) began(now Time) Time { return now - min(now, Time(cmd.AgeMs)) }

// succeed makes way for a Start that is admitted. goesOn says that it is from the newest sender, which may have to wait for its last gateway.
func (ch *channel) succeed(now Time, cmd *start, goesOn bool) Result {
	s, u := &ch.senders, cmd.File.Upload
	if goesOn {
		if r := ch.awaitHolder(now, cmd); r.Behind != 0 {
			return r
		}
	}
	ch.doubtRetries(u)
	if !goesOn {
		if run := s.run(); len(run) > 0 {
			run[0].over = !ch.sending(now)
		}
		// A file that is sent again from its start brings the same uploads, which are no retries. A full list may have lost that start.
		if _, replay := ch.repeated(&cmd.File); replay || u.Sum != 0 && len(s.fates) == rememberedUploads {
			s.fates = nil
		}
		s.earlier, s.connected, s.since = uint8(len(s.fates)), cmd.Ingested, cmd.began(now)
	} else if u.Sum != 0 {
		// Nobody may list these now, and as gaps they would stand before their own retries.
		ch.pending = ch.pending[:ch.freeable(u)]
		s.fates = s.fates[:int(s.earlier)+len(slices.DeleteFunc(s.run(), func(f fate) bool { return f.Number >= u.Number }))]
	}
	s.ends = cmd.Sender.Ends
	return Result{}
}

// yield refuses a first segment that is no cause to replace a sender, if one is there. A stream that has not been heard
// since the new one connected may be that very encoder, which has moved or reconnected. Its next segment shows that.
func (ch *channel) yield(now, since Time, cmd *start) Refusal {
	streams := cmd.File.Sum == 0 && len(ch.senders.run()) == 0
	switch {
	case !ch.hasBroadcast():
		return 0
	case !streams || ch.heard > since.Add(settling) || now <= since.Add(settling):
	case now < ch.heard.Add(streamPace+settling):
		return ErrOnItsWay
	default:
		return 0
	}
	return ErrYields
}

// redate charges the newest sender's age for the time that the group's clock did not count. If that is unknown, it keeps nobody out.
func (s *senders) redate(now Time, clocks map[uint64]int64) {
	for i := range s.uploaders {
		s.uploaders[i].made = 0
	}
	if ms, known := clocks[s.connected.Clock]; known {
		s.since = min(s.since, now-min(now, Time(max(ms-s.connected.Ms, 0))))
	} else {
		s.since = 0
	}
}
