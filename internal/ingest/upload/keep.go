package upload

import (
	"cmp"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/proof"
)

// This file is the exit for a recorded channel's file that this gateway refused without cutting it. It cuts the file by itself, and has it kept.
// One that was cut leaves by its flights. Two gateways may both keep a file, and a recording then has one of the two.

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
	sender := senderOf(f, uploads, cause)
	if !waited && sender.isStranger() && c.wasOnAirAt(r.ctx, sender.record, f.arrival.at) { // After an outage, the record takes a sender for on air that nobody heard.
		return
	}
	place := sender.placeOf(f)
	source := ingest.KeptSource{Came: f.cameBy(), Terms: r.terms, Encoder: r.Request}
	source.Doubt = source.Came.Sub(f.arrival.at) + f.arrival.doubt
	source.Allowed, source.Encoder.Unknown = c.allowedAt(f, source.Came, sender)
	source.Encoder.Unknown = source.Encoder.Unknown && place.Number == 0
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

// cameBy returns the latest that a file can have come. A gateway that forwards one dates it as early as it can have.
func (f *file) cameBy() time.Time {
	if f.role == direct {
		return f.arrival.at
	}
	_, unread := f.readForwardingTrailers()
	return f.arrival.at.Add(min(unread, time.Since(f.arrival.at)))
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
