package upload

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file is the exit for a recorded channel's file that this gateway refused without cutting it. It cuts the file by itself, and has it kept.
// One that was cut leaves by its flights. Two gateways may both keep a file, and a recording then has one of the two.

// A takenFile is the last that this gateway saw listed.
type takenFile struct {
	name playlist.UploadFile
	at   time.Time
}

func (c *channel) noteTaken(r *request) {
	if !r.closing {
		c.lastTaken.Store(&takenFile{r.name.describe(), time.Now()})
	}
}

// mustKeep reports whether a refused request may have video that has no other way to a recording.
func (s *Server) mustKeep(r *request, cause error) bool {
	isUnusable := errors.Is(cause, ingest.ErrMalformed) || errors.Is(cause, ingest.ErrTooLarge)
	if !r.hasGoodKey || r.wasCut || r.isOutsider || isUnusable || errors.Is(cause, ingest.ErrNoFunds) {
		return false
	}
	r.terms = cmp.Or(r.terms, s.KeepTerms(r.Channel))
	return r.terms != ""
}

// hasWaited reports whether a file may have come before the order, or the other sender, for which it is turned away.
func hasWaited(came time.Time) bool { return time.Since(came) > deadlines.SegmentLength }

// keepFile takes a request whose body is whole.
func (c *channel) keepFile(r *request, cause error) {
	r.unsized = false // It must get no head start.
	f, waited := c.newFile(r), hasWaited(r.body.arrived().at)
	if !c.awaitLastTry(f) {
		return
	}
	held := c.server.HoldForKeeping(c.name)
	defer held.Release()
	if err := f.read(held); err != nil {
		c.server.CountLostSource(c.name, err)
		return
	}
	uploads := c.awaitFate(r.ctx, &f.described)
	place, isStranger := placeOf(f, uploads)
	if isStranger && !waited { // After an outage, the record takes a sender for on air that nobody heard.
		return
	}
	source := ingest.KeptSource{Came: f.arrival.at, Doubt: f.arrival.doubt, Terms: r.terms, Encoder: r.Request}
	if r.role != direct { // Its first gateway has dated it as early as it can have come.
		_, unread := r.readForwardingTrailers()
		unread = min(unread, time.Since(source.Came))
		source.Came, source.Doubt = source.Came.Add(unread), source.Doubt+unread
	}
	source.Allowed, source.Encoder.Unknown = c.allowedAt(f)
	source.Encoder.Unknown = source.Encoder.Unknown && place.Number == 0
	if errors.Is(cause, playview.ErrFenced) {
		source.Allowed = oustedAllowedAt(f, uploads)
	}
	index, isListed, date := uint32(0), c.listedParts(r.ctx, uploads, &f.described), f.arrival.at.Add(-length(&f.described)).UnixMilli()
	if place.Number == 0 {
		date += int64(f.described.Number%32) * 20 // Files that were read in one burst have only their dates to tell them apart.
	}
	cutter := segmenter.New(func(part segmenter.Chunk) error {
		h := part.Header
		h.Channel, h.Broadcast, h.Position, h.Time = c.name, place.Number, place.Next+proof.Position(index), uint64(date)
		if !isListed(index) {
			source.Source, source.Data, source.Upload = ingest.SourceOf(part), part.Data, ingest.PartID(&f.described, index)
			c.server.Keep(source, nil)
		}
		index, date = index+1, date+int64(part.Ms)
		return nil
	})
	if err := ingest.Parse(func() error { return cutter.AddUpload(&f.frames, 0) }); err != nil {
		c.server.CountLostSource(c.name, err)
	}
}

// awaitLastTry reports false if a later try of the same file has been refused too, and is held in its place.
func (c *channel) awaitLastTry(f *file) (isLast bool) {
	name, size := nameOf(&f.named), f.body.length()
	c.tries.with(name, func(t *tries) { t.refused, t.last = f.request, f.Came.At })
	isReplaced := func() (replaced bool) {
		c.tries.with(name, func(t *tries) {
			replaced = t.refused != nil && t.refused != f.request && t.refused.body.length() == size
		})
		return replaced
	}
	for due := f.body.arrived().at.Add(deadlines.Gap + overtaking); time.Now().Before(due) && c.pause(f.ctx, min(time.Until(due), fateEvery)); {
		if isReplaced() {
			return false
		}
	}
	c.tries.with(name, func(t *tries) {
		if t.refused == f.request {
			t.refused = nil
		}
	})
	return true
}

// placeOf returns a file's broadcast and the position of its gap, as far as the record shows those. Both are 0 if it does not.
// isStranger says that it came while another sender was on air.
func placeOf(f *file, uploads *playlist.Uploads) (_ playview.Broadcast, isStranger bool) {
	if uploads == nil {
		return playview.Broadcast{}, false
	}
	h, file := historyOf(uploads), &f.described
	if e := h.find(file); e != nil && e.Next > 0 {
		return playview.Broadcast{Number: e.Broadcast, Next: e.firstPosition()}, false
	}
	own := slices.DeleteFunc(slices.Clone(h.entries), func(e *entry) bool { return !sameSeries(&e.File, file) || e.Next == 0 })
	for i, e := range own {
		isOver := slices.ContainsFunc(own[i:], func(next *entry) bool { return next.Broadcast > e.Broadcast && next.arrived.Before(f.arrival.at) })
		if !isOver && e.arrived.After(f.arrival.at.Add(-patience)) && mayFollow(file, &e.File, patience) { // It is among the gaps before that one.
			if e.First { // Earlier positions may be another broadcast's.
				return playview.Broadcast{}, false
			}
			between := run{{UploadRecord: playlist.UploadRecord{File: *file}, arrived: f.arrival.at}}.missing(&e.File, e.arrived, time.Now())
			return playview.Broadcast{Number: e.Broadcast, Next: e.firstPosition() - min(e.firstPosition(), proof.Position(between+1))}, false
		}
	}
	if before := run(own); len(own) > 0 && mayFollow(&before.last().File, file, before.elapsed(time.Now())) {
		return playview.Broadcast{Number: before.last().Broadcast, Next: before.last().Next + proof.Position(before.missing(file, f.arrival.at, time.Now()))}, false
	}
	return playview.Broadcast{}, len(own) == 0 && h.onAir && !h.heard.Before(f.arrival.at)
}

// began returns the earliest that a file's sender can have, by its numbers and timestamps. For a retry it is too late.
func (f *file) began() time.Time {
	file := &f.described
	sending := file.End.Sub(0).Abs()
	if file.Number < largestCount {
		sending = max(sending, time.Duration(min(file.Number+1, 1<<20))*length(file))
	}
	return f.arrival.at.Add(-sending)
}

// oustedAllowedAt is allowedAt for a sender that has lost the channel. What has been listed since may be its successor's.
func oustedAllowedAt(f *file, uploads *playlist.Uploads) time.Time {
	if uploads != nil {
		for _, e := range slices.Backward(historyOf(uploads).entries) {
			if sameSeries(&e.File, &f.described) && e.arrived.Before(f.began()) {
				return e.arrived
			}
		}
	}
	return f.began()
}

// allowedAt returns when a file's sender last had the right to broadcast: when this gateway saw it listed, or else when it began.
// isUnknown says that it has not been seen listed since.
func (c *channel) allowedAt(f *file) (_ time.Time, isUnknown bool) {
	file, began := &f.described, f.began()
	if last := c.lastTaken.Load(); last != nil && sameSeries(&last.name, file) && last.at.After(began) {
		if allowed := last.at.Add(-ingest.OrderLag); allowed.After(began) {
			return allowed, false
		}
		return began, false
	}
	return began, true
}
