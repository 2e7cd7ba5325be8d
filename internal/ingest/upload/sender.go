package upload

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file works out whose a file is that is to be kept: its broadcast, and when its sender last had the right to one.
// Senders without ids name their files alike, so one that was ended must not be taken for its successor.

// A sender is what the playlist group's record shows of a file's.
type sender struct {
	// record is empty if the group did not answer. own has the entries that may be this sender's.
	record *history
	own    run
	// isOusted says that it has lost the channel. outsider may be nil even so.
	isOusted bool
	outsider *outsider
}

// senderOf takes the refusal that a file got, and a record that may be nil.
func senderOf(f *file, uploads *playlist.Uploads, cause error) sender {
	s := sender{record: new(history), isOusted: errors.Is(cause, playview.ErrFenced) || errors.Is(cause, playview.ErrConflict)}
	if uploads == nil {
		return s
	}
	h, file := historyOf(uploads), &f.described
	v, _ := h.judge(file, f.arrival.at, time.Now())
	o := h.outsiderOf(file, f.arrival.at, time.Now())
	if o != nil && !hasID(file) && !resetsClock(&o.last, file) && !o.keptTime(file, f.arrival.at) {
		o = nil // A newcomer that nobody lists soon has the timestamps at which the last sender left off.
	}
	mayBeOwn := func(e *entry) bool {
		return !slices.ContainsFunc(uploads.EndedUploaders, func(ended playlist.EndedUploader) bool { return ended.Broadcast == e.Broadcast })
	}
	switch s.record, s.isOusted = h, s.isOusted || v == ousted && o != nil; {
	case s.isOusted && o != nil:
		last := newest(h.entries, &o.from)
		s.outsider, mayBeOwn = o, func(e *entry) bool { return last != nil && e.Broadcast == last.Broadcast }
	case s.isOusted:
		mayBeOwn = func(*entry) bool { return false }
	}
	s.own = slices.DeleteFunc(slices.Clone(h.entries), func(e *entry) bool { return !sameSeries(&e.File, file) || e.Next == 0 || !mayBeOwn(e) })
	return s
}

func (s sender) isStranger() bool { return len(s.own) == 0 }

// wasOnAirAt reports whether the record's newest broadcast surely was.
func (c *channel) wasOnAirAt(ctx context.Context, h *history, t time.Time) bool {
	if !h.onAir || h.heard.Before(t) {
		return false
	}
	if run := h.run(); len(run) > 0 {
		return run[0].arrived.Before(t)
	}
	var unbroken time.Duration
	if view := c.server.ReadPlaylist(ctx, c.name, claimTimeout); view != nil { // The record does not say when a stream began.
		for _, e := range slices.Backward(view.Entries) {
			if unbroken += time.Duration(e.DurationMs) * time.Millisecond; e.Discontinuity {
				break
			}
		}
	}
	return unbroken >= time.Since(t)
}

// placeOf returns a file's broadcast and the position of its gap, as far as the record shows those. Both are 0 if it does not.
func (s sender) placeOf(f *file) playview.Broadcast {
	file, own := &f.described, s.own
	if e := s.record.find(file); e != nil && e.Next > 0 {
		return playview.Broadcast{Number: e.Broadcast, Next: e.firstPosition()}
	}
	for i, e := range own {
		isOver := slices.ContainsFunc(own[i:], func(next *entry) bool { return next.Broadcast > e.Broadcast && next.arrived.Before(f.arrival.at) })
		if !isOver && e.arrived.After(f.arrival.at.Add(-patience)) && mayFollow(file, &e.File, patience) { // It is among the gaps before that one.
			if e.First { // Earlier positions may be another broadcast's.
				return playview.Broadcast{}
			}
			between := run{{UploadRecord: playlist.UploadRecord{File: *file}, arrived: f.arrival.at}}.missing(&e.File, e.arrived, time.Now())
			position := e.firstPosition() - min(e.firstPosition(), proof.Position(between+1))
			if i > 0 && position < own[i-1].Next { // Another file has had that one, so this is from another sender with the same names.
				return playview.Broadcast{}
			}
			return playview.Broadcast{Number: e.Broadcast, Next: position}
		}
	}
	if len(own) > 0 && mayFollow(&own.last().File, file, own.elapsed(time.Now())) {
		return playview.Broadcast{Number: own.last().Broadcast, Next: own.last().Next + proof.Position(own.missing(file, f.arrival.at, time.Now()))}
	}
	return playview.Broadcast{}
}

// began returns the earliest that a file's sender can have, by its numbers and timestamps. For a retry it is too late, which a recorder puts right.
func (f *file) began() time.Time {
	file := &f.described
	sending := file.End.Sub(0).Abs()
	if file.Number < largestCount {
		sending = max(sending, time.Duration(min(file.Number+1, 1<<20))*length(file))
	}
	return f.arrival.at.Add(-sending)
}

// allowedAt returns when a file's sender last had the right to broadcast: when this gateway saw it listed, or else when it began.
// isUnknown says that it has not been seen listed since.
func (c *channel) allowedAt(f *file, cameBy time.Time, s sender) (_ time.Time, isUnknown bool) {
	began, last := f.began(), c.lastTaken.Load()
	switch {
	case s.outsider != nil && s.outsider.heard.Before(began):
		return s.outsider.heard, false
	case s.isOusted: // What has been listed since may be its successor's.
		return began, s.outsider == nil
	case last == nil || !last.mayShareSender(&f.described, cameBy) || !last.listed.After(began):
		return began, true
	}
	return slices.MaxFunc([]time.Time{began, last.listed.Add(-ingest.OrderLag)}, time.Time.Compare), false
}

// A takenFile is the last that this gateway saw listed.
type takenFile struct {
	name         playlist.UploadFile
	came, listed time.Time
}

func (c *channel) noteTaken(r *request) {
	if !r.closing {
		c.lastTaken.Store(&takenFile{r.name.describe(), r.body.arrived().at, time.Now()})
	}
}

// mayShareSender is false for a file that is numbered too high for when it came. Its sender began earlier.
func (t *takenFile) mayShareSender(file *playlist.UploadFile, cameBy time.Time) bool {
	if !sameSeries(&t.name, file) || hasID(file) || file.Number >= largestCount {
		return sameSeries(&t.name, file)
	}
	madeAfter := time.Duration(int64(file.Number)-int64(min(t.name.Number, largestCount))) * min(length(file), longestFile)
	cameAfter := cameBy.Sub(t.came)
	return madeAfter <= cameAfter+cameAfter.Abs()/4+length(file) // Its files may differ in length.
}
