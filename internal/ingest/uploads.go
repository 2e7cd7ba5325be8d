package ingest

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
)

// This file feeds a broadcast whose stream comes in files.

// Follow has onFlight told of each segment as it ends, until the next AddUpload returns.
func (b *Broadcast) Follow(onFlight func(*Flight)) { b.onFlight = onFlight }

// AddUploadSoFar adds the frames of an unfinished upload, from an index on, and advances.
func (b *Broadcast) AddUploadSoFar(u *segmenter.Upload, name segment.Upload, from int, pictureBegun bool) {
	b.enter(name)
	b.Feed(func() error {
		if err := b.cutter.AddUploadSoFar(u, from); err != nil {
			return Malformed(err)
		}
		return Malformed(b.Advance(pictureBegun))
	})
}

// AddUpload adds the frames, from an index on, of an upload whose last byte came at that time.
func (b *Broadcast) AddUpload(u *segmenter.Upload, name segment.Upload, from int, whole bool, uploaded time.Time) (remainderMs int, err error) {
	b.enter(name)
	if inRealTime(uploaded.Sub(b.uploadedBefore), u.Span()) && b.due.After(uploaded) {
		b.due = uploaded // Any lead that it had was a backlog.
	}
	b.uploaded, b.uploadedBefore = uploaded, uploaded
	cut := false
	b.Feed(func() error { err := b.cutter.AddUpload(u, from, whole); cut = err == nil; return Malformed(err) })
	if b.uploaded, b.onFlight = (time.Time{}), nil; !cut {
		err = context.Cause(b.ctx)
	}
	return b.cutter.RemainderMs(), err
}

// enter notes the upload from which frames will now come.
func (b *Broadcast) enter(name segment.Upload) {
	if b.upload = name; b.cutter.RemainderMs() == 0 || b.beganIn.Number == name.Number {
		b.beganIn = name
	}
}

// Replaced returns the channel's playlist if a later broadcast has it. It returns nil if none has, or if that is not known within the time.
func (b *Broadcast) Replaced(within time.Duration) *playlist.View {
	if view := b.readPlaylist(within); view != nil && view.Broadcast > b.number() {
		return view
	}
	return nil
}

// InSegment reports whether a segment has been submitted, and has not ended.
func (b *Broadcast) InSegment() bool { return b.growing != nil }

// EndSegment ends such a segment with what it has. The broadcast goes on.
func (b *Broadcast) EndSegment() {
	if b.InSegment() {
		b.Feed(func() error { return Malformed(b.cutter.Flush()) })
	}
}

// InterruptSegment is EndSegment for a stream that has stalled or broken off, and whose rest may yet come.
func (b *Broadcast) InterruptSegment() {
	if b.InSegment() {
		b.Feed(func() error { return Malformed(b.cutter.Interrupt()) })
	}
}
