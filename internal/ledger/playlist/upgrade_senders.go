package playlist

import (
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

// The first logs of version 5 know an uploader by its numbers, and by its gateway's guess. This file only replays them, and must not change.

const (
	maxOusted  = 4
	guessSlack = 1500 * time.Millisecond
)

// A guess is what a gateway said of an upload in such a Start.
type guess struct {
	// after is the last that it had taken, if this one came next. prompt says that it came on time, too.
	after  Upload
	prompt bool
	// goesOn says that it followed the last that the gateway had seen, taken or not.
	goesOn   bool
	lengthMs uint32
}

// An ousted uploader has lost the channel. It has no connection to close, and may not read its answers, so it is known by its numbers going on.
type ousted struct {
	// from is the first number that it may still send, and next the likeliest.
	from, next uint64
	// It was last heard then, when its successor had made so many uploads. That is 0 if it has not been heard since it was replaced.
	heard   Time
	uploads uint8
	// ordered says that its broadcast was ended by an order, and so that it stays out with no successor too.
	ordered bool
}

func (o *ousted) Fields(c *canon.Codec) {
	canon.U64(c, &o.from)
	canon.U64(c, &o.next)
	canon.U64(c, &o.heard)
	flagged(c, &o.uploads, &o.ordered)
}

const unrelated = math.MaxUint64

// distance returns how far a number is from the likeliest.
func (o *ousted) distance(number uint64) uint64 {
	if number < o.from || number > o.next+rememberedUploads {
		return unrelated
	}
	return max(number, o.next) - min(number, o.next)
}

func (s *senders) oust(o ousted) {
	s.ousted = append(slices.Delete(s.ousted, 0, max(0, len(s.ousted)+1-maxOusted)), o)
}

// A standing is how a Start's sender stands to the newest.
type standing uint8

const (
	newcomer standing = iota
	same
	// overtaken is the same uploader, with a file that later ones have passed.
	overtaken
	replaced
	// either is the same uploader at another gateway, or one that was replaced and has come back at its number.
	either
)

// admitByGuess is admit for such a Start.
func (ch *channel) admitByGuess(now Time, cmd *Command) Result {
	s, u := &ch.senders, cmd.Upload
	if r := ch.recall(cmd); r.Refusal != 0 || r.Listed != nil {
		return r
	}
	if cmd.Sender.early {
		s.ousted = slices.DeleteFunc(s.ousted, func(o ousted) bool { return o.ordered })
	}
	own := cmd.Sender.Follows != 0 && cmd.Sender.Follows == ch.broadcast.Number && ch.phase != ended
	is, known := ch.standingOf(now, cmd, own)
	if is == either {
		// If the one on air has not moved, its own file of that number will show it.
		if !cmd.Sender.early && ch.sending(now) && now < (ch.heard+Time(cmd.Sender.lengthMs)).Add(guessSlack) {
			return Result{Refusal: ErrOnItsWay}
		}
		is = same
	}
	since, unread := now-min(now, Time(cmd.AgeMs)), time.Duration(cmd.Sender.UnreadMs)*time.Millisecond
	recent := ch.hasBroadcast() && now < ch.heard.Add(OffAir)
	_, replay := ch.repeated(cmd)
	switch {
	case is == overtaken:
		return Result{Refusal: ErrTooLate}
	case is == same && own:
	case is != same && s.holdsOff(now, cmd):
		return Result{Refusal: ErrFenced}
	case cmd.Sender.Gone && recent:
		return Result{Refusal: ErrFenced}
	case unread >= Deadline, unread > UnreadLimit && recent:
		return Result{Refusal: ErrStale}
	case is != same && ch.sending(now) && (is == replaced || s.since > since.Add(sameMoment)):
		if known != nil {
			known.next, known.heard, known.uploads = max(known.next, u.Number+1), now, uint8(len(s.run()))
		} else if u.Sum != 0 {
			s.oust(ousted{from: u.Number, next: u.Number + 1, heard: now, uploads: uint8(len(s.run()))})
		}
		return Result{Refusal: ErrFenced}
	case is != same && ch.sending(now) && cmd.Sender.Yields && !replay:
		if refusal := ch.yield(now, since, cmd); refusal != 0 {
			return Result{Refusal: refusal}
		}
	}
	if is != same {
		ch.oustRun(cmd)
	}
	return ch.succeed(now, cmd, is == same)
}

// orderOff keeps the uploader on air from going on. It has no connection that the order could close.
func (s *senders) orderOff(now Time) {
	if run := s.run(); len(run) > 0 {
		newest := run[len(run)-1].Number
		s.oust(ousted{from: newest, next: newest + 1, heard: now, ordered: true})
	}
}

// holdsOff reports whether an upload is from an uploader that has gone on without a pause since it was ordered off, and notes it if so.
func (s *senders) holdsOff(now Time, cmd *Command) bool {
	u := cmd.Upload
	if !cmd.Sender.goesOn {
		return false // Its numbers alone would keep out an encoder that has restarted, and keeps counting.
	}
	for i := range s.ousted {
		if o := &s.ousted[i]; o.ordered && u.Number > o.from && o.distance(u.Number) != unrelated && now < (o.heard+Time(cmd.Sender.lengthMs)).Add(OffAir) {
			o.next, o.heard = max(o.next, u.Number+1), now
			return true
		}
	}
	return false
}

// standingOf also returns the record of an uploader that was replaced, if it has one.
func (ch *channel) standingOf(now Time, cmd *Command, own bool) (standing, *ousted) {
	s, u, run := &ch.senders, cmd.Upload, ch.senders.run()
	switch {
	case u.Sum == 0 && own:
		return same, nil
	case u.Sum == 0 && cmd.Sender.Follows != 0:
		return replaced, nil
	case u.Sum == 0:
		return newcomer, nil
	}
	again, replay := ch.repeated(cmd)
	after := slices.IndexFunc(run, func(f fate) bool { return f.Upload == cmd.Sender.after })
	ours := uint64(unrelated)
	if len(run) > 0 && !replay {
		oldest, next := run[0].Number, run[len(run)-1].Number+1
		switch used := slices.IndexFunc(run, func(f fate) bool { return f.Number == u.Number }); {
		case used >= 0 && &run[used] != again && after >= 0 && after == used-1:
			return replaced, nil // Another sender has gone on with its numbers.
		case used >= 0 && &run[used] != again:
		case u.Number >= next:
			ours = (&ousted{from: next, next: next}).distance(u.Number)
		case u.Number < oldest && (len(run) == rememberedUploads || u.Number <= 1 && len(run) > ReplayUploads): // So many have not overtaken it.
		case u.Number < oldest && (u.Number+ReplayUploads/2 <= oldest || ch.phase != onAir || now >= ch.heard.Add(uploaderIdle)):
		case slices.ContainsFunc(run, func(f fate) bool { return f.Number > u.Number && f.placed(ch.pending[:ch.freeable(u)]) }):
			return overtaken, nil
		default:
			ours = 0
		}
	}
	// Encoders count from 0 or 1, so those are a new one's unless the gateway knows better.
	elsewhere, is := cmd.Sender.after.Sum != 0 && after < 0, same
	earlierRetry := again != nil && !replay && !cmd.Sender.early && !slices.Contains(run, *again)
	for i := range s.ousted {
		o := &s.ousted[i]
		theirs := o.distance(u.Number)
		if earlierRetry && theirs != unrelated {
			theirs = 0
		}
		switch {
		case theirs == unrelated || u.Number <= 1 && !elsewhere || after >= 0:
			continue
		case theirs == 0 && ours > 1, elsewhere && !own && (theirs < ours || cmd.Sender.prompt): // It goes on where it left off, however long it has stalled.
			return replaced, o
		case !own && (again == nil || earlierRetry) && (theirs == 0 || elsewhere):
			is = either
		}
		if now >= o.heard.Add(Silence) {
			continue
		}
		// An encoder that has restarted catches up with its old numbers. Had the old one been alive, it would have been heard meanwhile.
		keepsUp := len(run) < int(o.uploads)+2 || o.uploads > 0 && elsewhere
		if ours == unrelated || now < o.heard.Add(OffAir) && (theirs+1 < ours || keepsUp && (theirs < ours || theirs == ours && elsewhere)) {
			return replaced, o
		}
	}
	if ours == unrelated || ch.phase == ended {
		return newcomer, nil
	}
	return is, nil
}

// oustRun remembers the numbers of the uploader that a Start replaces.
func (ch *channel) oustRun(cmd *Command) {
	s, u := &ch.senders, cmd.Upload
	s.ousted = slices.DeleteFunc(s.ousted, func(o ousted) bool { return u.Sum != 0 && o.distance(u.Number) != unrelated })
	if run := s.run(); len(run) > 0 {
		newest, unfinished := run[len(run)-1].Number, ch.phase != ended || cmd.Sender.Ends > s.ends && !cmd.Sender.early
		if unfinished && !slices.ContainsFunc(s.ousted, func(o ousted) bool { return o.ordered && o.from == newest }) {
			s.oust(ousted{from: newest, next: newest + 1, heard: ch.heard})
		}
	}
}
