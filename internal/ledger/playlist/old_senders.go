package playlist

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file is how logs of version 5 admitted a Start, when the group told uploaders apart. It is frozen.

// oldSenders are what only those logs knew of senders.
type oldSenders struct {
	// fates has the last uploads, oldest first. So many of them are earlier senders'.
	fates   []fate
	earlier uint8
	// uploaders has the last few that have sent a file, on air or not.
	uploaders []uploader
	tie       tie
}

func (s oldSenders) clone() oldSenders {
	s.fates, s.uploaders = slices.Clone(s.fates), slices.Clone(s.uploaders)
	return s
}

// An oldStart may begin with an upload.
type oldStart struct {
	*start
	File File
}

func (ch *channel) startV5(now playview.Time, cmd *oldStart) Result {
	if _, answered := ch.screen(cmd.start); answered || ch.admitV5(now, cmd) != (oldResult{}) {
		return Result{}
	}
	ch.replace(now, cmd.start)
	if cmd.File.Sum != 0 {
		ch.fateOf(cmd.File.Upload, ch.broadcast.Number).hash = cmd.File.Hash
	}
	return Result{}
}

// An oldResult is zero if a command went through.
type oldResult struct {
	Refusal playview.Refusal
	Listed  bool
	Behind  uint64
}

// admitV5 refuses a Start, or has it wait, or makes its sender the newest. The result is then zero.
func (ch *channel) admitV5(now playview.Time, cmd *oldStart) oldResult {
	s := &ch.oldSenders
	own := cmd.Sender.Follows != 0 && cmd.Sender.Follows == ch.broadcast.Number && ch.phase != ended
	goesOn, wasReplaced := own, !own && cmd.Sender.Follows != 0
	var u *uploader
	var w wrap
	if cmd.File.Sum != 0 {
		var r oldResult
		v := &visit{&cmd.File, cmd.began(now), cmd.Ingested.Clock}
		if u, r = ch.attribute(now, v); r.Refusal != 0 || r.Listed {
			return r
		}
		w = ch.wrapOf(u, v)
		goesOn, wasReplaced = u.role == incumbent && ch.phase != ended, false
	}
	since, unread := cmd.began(now), time.Duration(cmd.Sender.UnreadMs)*time.Millisecond
	recent, contested := ch.hasBroadcast() && now < ch.heard.Add(playview.OffAir), !goesOn && ch.sending(now)
	_, replay := ch.repeated(&cmd.File)
	switch {
	case unread > UnreadLimit && w != noWrap && w != wrapReady && now < since.Add(unread+catchingUp):
		return oldResult{Refusal: playview.ErrOldUnsure}
	case goesOn && own, unread > UnreadLimit && w >= wrapAdjoins: // It replaces only itself, however long it has lain unread.
	case cmd.Sender.Gone && recent:
		return oldResult{Refusal: playview.ErrFenced}
	case unread >= deadlines.Gap, unread > UnreadLimit && recent:
		return oldResult{Refusal: playview.ErrStale}
	case contested && (wasReplaced || ch.arbiter.since > since.Add(sameMoment)):
		if u != nil {
			u.role = outsider
		}
		return oldResult{Refusal: playview.ErrFenced}
	case contested && cmd.Sender.Yields && !replay:
		if refusal := ch.airState(now).yield(now, since, cmd.File.Sum == 0 && len(s.run()) == 0); refusal != 0 {
			return oldResult{Refusal: refusal}
		}
	}
	if !goesOn {
		// One whose broadcast was ended for it may well be alive.
		s.putOnAir(u, ch.phase == ended && cmd.Sender.Ends <= ch.arbiter.ends)
	}
	return ch.succeed(now, cmd, goesOn)
}

// succeed makes way for a Start that is admitted. goesOn says that it is from the newest sender, which may have to wait for its last gateway.
func (ch *channel) succeed(now playview.Time, cmd *oldStart, goesOn bool) oldResult {
	s, u := &ch.oldSenders, cmd.File.Upload
	if goesOn {
		if r := ch.awaitHolder(cmd); r.Behind != 0 {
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
		s.earlier, ch.arbiter.connected, ch.arbiter.since = uint8(len(s.fates)), cmd.Ingested, cmd.began(now)
	} else if u.Sum != 0 {
		// Nobody may list these now, and as gaps they would stand before their own retries.
		ch.pending = ch.pending[:ch.freeable(u)]
		s.fates = s.fates[:int(s.earlier)+len(slices.DeleteFunc(s.run(), func(f fate) bool { return f.Number >= u.Number }))]
	}
	ch.arbiter.ends = cmd.Sender.Ends
	return oldResult{}
}

// forgetUploadDates is what a new epoch does to the uploaders.
func (s *oldSenders) forgetUploadDates() {
	for i := range s.uploaders {
		s.uploaders[i].made = 0
	}
}
