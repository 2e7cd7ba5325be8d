package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/proof"
)

// This file is intake's exit. All video of a recorded channel that was not listed with its picture leaves here, whatever refused it.
// Only a want of funds is looked at. A recorder decides what may be kept, by the dates of the ledger's orders.

// OrderLag is how long an order can take to reach the playlist group, which lists its sender meanwhile.
const OrderLag = deadlines.Answer

// A standing is the last sign that a sender had the right to broadcast.
type standing struct {
	at    time.Time
	terms string
}

// noteAllowed takes a time at which no order had stopped the encoder. Any goroutine may call it.
func (e *encoder) noteAllowed(at time.Time) {
	if last := e.standing.Load(); last != nil {
		at = latest(at, last.at)
	}
	e.standing.Store(&standing{at, e.server.KeepTerms(e.channel)})
}

// NoteKeepTerms takes those with which the next file came. Recording may have been switched off while it waited.
func (b *Broadcast) NoteKeepTerms(terms string) { b.role.encoder.fileTerms.Store(&terms) }

func (e *encoder) keepTerms() string {
	return cmp.Or(*cmp.Or(e.fileTerms.Load(), new("")), e.server.KeepTerms(e.channel))
}

// keep hands on a source of the encoder's, and does not wait. It releases memory, which may be nil.
// terms are those that its channel had when it began.
func (e *encoder) keep(source KeptSource, terms string, memory *budget.Hold) {
	last := cmp.Or(e.standing.Load(), &standing{at: source.Encoder.Came.At})
	if terms = cmp.Or(terms, e.server.KeepTerms(e.channel)); terms != "" && last.terms != UnknownTerms {
		terms = cmp.Or(last.terms, terms)
	}
	source.Terms, source.Allowed = terms, last.at
	e.server.Keep(source, memory)
}

// exit takes a flight that is over, with its share of the memory.
func (c *courier) exit(f *Flight) {
	whole := f.stream.Snapshot()
	isListed := f.Err == nil && !f.Result.Gap
	if isListed {
		c.encoder.noteAllowed(time.Now().Add(-OrderLag))
		c.encoder.lastListed.Store(new(time.Now()))
	}
	if whole.Trailer == nil || errors.Is(f.Err, ErrNoFunds) && !c.encoder.hasJustPaid() || isListed && (!f.Result.NoPicture || whole.Trailer.Source.Frames == 0) {
		f.memory.Release()
		return
	}
	source := KeptSource{Source: f.header.Source(proof.Hash{}, &whole.Trailer.Source), Data: whole.Data, Came: whole.Trailer.Ingested, Encoder: f.encoder}
	if part := f.upload(); part != nil {
		source.Upload = PartID(&part.File, part.Index)
		if made := f.part.made; !isListed && !made.IsZero() {
			source.Source.Time = min(source.Source.Time, uint64(made.UnixMilli()))
		}
		if doubt := f.part.cameBy.Sub(source.Came); doubt > 0 { // Its deadline went by the earliest, but an order holds if it may have come after that.
			source.Came, source.Doubt = f.part.cameBy, doubt
		}
		if fates := c.encoder.server.UploadFates; f.Err != nil && fates != nil {
			source.isListed = func(ctx context.Context) bool {
				return fates.IsListed(ctx, f.header.Channel, part, whole.Trailer.Ingested)
			}
		}
	}
	c.encoder.keep(source, f.terms, f.memory)
}

// hasJustPaid tells funds that have run out in a show from an account that would store video without any.
func (e *encoder) hasJustPaid() bool {
	listed := e.lastListed.Load()
	return listed != nil && time.Since(*listed) < KeepFor
}

// keepUnsent takes a whole segment that is never submitted. It has the position that it would have had, if it was on air.
func (r *role) keepUnsent(c datedChunk, came time.Time) {
	if c.Header == nil || !c.Last || r.encoder.request.Capabilities().SendsFiles {
		return
	}
	place := r.submitter.positions().progress()
	c.Header.Broadcast, c.Header.Position = place.Number, place.Next
	r.encoder.keep(KeptSource{Source: SourceOf(c.Chunk), Data: c.Data, Came: came, Encoder: r.encoder.request}, "", nil)
}

// arrivalOf returns when the segment that has just been cut had come.
func (r *role) arrivalOf(c datedChunk) time.Time {
	return time.Now().Add(-r.pacer.unread.age(r.encoder.server.present(), c.length()))
}

// SourceOf describes a whole segment, but for its hash and its signature.
func SourceOf(c segmenter.Chunk) proof.Source {
	return c.Header.Source(proof.Hash{}, &proof.Source{DurationMs: c.Ms, Frames: c.Frames, Discontinuity: c.Discontinuity})
}
