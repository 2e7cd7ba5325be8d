package playlist

import (
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

// This file decides who may take a channel. The order in which gateways read their senders says nothing, since any of them may have been paused.

const (
	// UnreadLimit is how long a first segment may have lain unread at its gateway, and still show that its sender is there.
	UnreadLimit = time.Second
	// sameMoment covers the error in two gateways' words on when their senders connected.
	sameMoment = 500 * time.Millisecond
	// For uploaderIdle after a segment, a number just below an uploader's first is its own, overtaken. Later it is an encoder that has restarted.
	uploaderIdle = 20 * time.Second
	// An uploader that has not moved sends its next file within dueSlack of when that is due.
	dueSlack = 1500 * time.Millisecond
	// A stream that is still there ends a segment every streamPace, and the group has heard of that within settling.
	streamPace, settling = 2400 * time.Millisecond, time.Second
	maxOusted            = 4
)

// A Sender is what a gateway knows of whoever asks for a broadcast. The Start's Ingested is when it connected.
type Sender struct {
	// UnreadMs is how long its first segment may have lain unread, while the gateway was not running.
	UnreadMs uint32
	// Follows is the number of its last broadcast, or 0.
	Follows uint64
	// After is its last upload that this gateway took, if the present one comes next.
	After Upload
	// Prompt says that it does so by its number and its timestamps, and came when it was due. A restart would have taken longer.
	Prompt bool
	// Yields says that its first segment does not show that it can stay on air. Gone says that its connection has broken since.
	Yields, Gone bool
	// Ends is that of the channel's Bar, as its gateway has just read it in the money group.
	Ends uint64
	// LengthMs is that of its upload, and GoesOn says that this follows the last that its gateway saw, taken or not, by name, number and timestamps.
	LengthMs uint32
	GoesOn   bool

	// early marks a Start from the first logs of version 5, which lacks those two, and must replay by the rules that it met.
	early bool
}

// Fields implements canon.Value.
func (s *Sender) Fields(c *canon.Codec) {
	canon.U32(c, &s.UnreadMs)
	canon.U64(c, &s.Follows)
	s.After.Fields(c)
	c.Bool(&s.Prompt)
	c.Bool(&s.Yields)
	gone, late := uint8(0), !s.early
	if s.Gone {
		gone = 1
	}
	if flagged(c, &gone, &late); late {
		canon.U32(c, &s.LengthMs)
		c.Bool(&s.GoesOn)
	}
	if c.Require(gone <= 1); c.Decoding() {
		s.Gone, s.early = gone == 1, !late
	}
	canon.U64(c, &s.Ends)
}

// flagged codes a number below 128 with a flag in its top bit, so that data from before the flag has it clear.
func flagged(c *canon.Codec, number *uint8, flag *bool) {
	const top = 1 << 7
	both := *number
	if *flag {
		both |= top
	}
	if canon.U8(c, &both); c.Decoding() {
		*number, *flag = both&^top, both&top != 0
	}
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
	ousted  []ousted
}

func (s *senders) Fields(c *canon.Codec) {
	s.connected.Fields(c)
	canon.U64(c, &s.since)
	canon.U64(c, &s.ends)
	canon.List(c, &s.fates, rememberedUploads)
	canon.U8(c, &s.earlier)
	canon.List(c, &s.ousted, maxOusted)
	c.Require(int(s.earlier) <= len(s.fates))
}

func (s senders) clone() senders {
	s.fates, s.ousted = slices.Clone(s.fates), slices.Clone(s.ousted)
	return s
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

// admit refuses a Start, or has it wait, or makes its sender the newest. The result is then zero.
func (ch *channel) admit(now Time, cmd *Command) Result {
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
		if !cmd.Sender.early && ch.sending(now) && now < (ch.heard+Time(cmd.Sender.LengthMs)).Add(dueSlack) {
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
	if is == same {
		if r := ch.awaitHolder(now, cmd); r.Behind != 0 {
			return r
		}
	}
	ch.doubtRetries(u)
	if is != same {
		ch.changeSender(now, cmd)
		s.connected, s.since = cmd.Ingested, since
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
func (ch *channel) yield(now, since Time, cmd *Command) Refusal {
	streams := cmd.Upload.Sum == 0 && len(ch.senders.run()) == 0
	switch {
	case cmd.Sender.early:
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
	if !cmd.Sender.GoesOn {
		return false // Its numbers alone would keep out an encoder that has restarted, and keeps counting.
	}
	for i := range s.ousted {
		if o := &s.ousted[i]; o.ordered && u.Number > o.from && o.distance(u.Number) != unrelated && now < (o.heard+Time(cmd.Sender.LengthMs)).Add(OffAir) {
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
	after := slices.IndexFunc(run, func(f fate) bool { return f.Upload == cmd.Sender.After })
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
	elsewhere, is := cmd.Sender.After.Sum != 0 && after < 0, same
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
		case theirs == 0 && ours > 1, elsewhere && !own && (theirs < ours || cmd.Sender.Prompt): // It goes on where it left off, however long it has stalled.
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

// changeSender makes an earlier sender of the newest.
func (ch *channel) changeSender(now Time, cmd *Command) {
	s, u := &ch.senders, cmd.Upload
	s.ousted = slices.DeleteFunc(s.ousted, func(o ousted) bool { return u.Sum != 0 && o.distance(u.Number) != unrelated })
	if run := s.run(); len(run) > 0 {
		// One whose broadcast was ended for it may well be alive.
		newest, unfinished := run[len(run)-1].Number, ch.phase != ended || cmd.Sender.Ends > s.ends && !cmd.Sender.early
		if run[0].over = !ch.sending(now); unfinished && !slices.ContainsFunc(s.ousted, func(o ousted) bool { return o.ordered && o.from == newest }) {
			s.oust(ousted{from: newest, next: newest + 1, heard: ch.heard})
		}
	}
	// A file that is sent again from its start brings the same uploads, which are no retries. A full list may have lost that start.
	if _, replay := ch.repeated(cmd); replay || u.Sum != 0 && len(s.fates) == rememberedUploads {
		s.fates = nil
	}
	s.earlier = uint8(len(s.fates))
}

// redate charges the newest sender's age for the time that the group's clock did not count. If that is unknown, it keeps nobody out.
func (s *senders) redate(now Time, clocks map[uint64]int64) {
	if ms, known := clocks[s.connected.Clock]; known {
		s.since = min(s.since, now-min(now, Time(max(ms-s.connected.Ms, 0))))
	} else {
		s.since = 0
	}
}
