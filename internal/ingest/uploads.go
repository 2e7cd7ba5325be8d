package ingest

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
)

// This file feeds a broadcast whose stream comes in files.

// An UploadRecorder is a Pipeline whose playlists know what became of uploads. Its errors are those of playlink.Client.
type UploadRecorder interface {
	// RecordUpload says that a broadcast has cut all of an upload, into so many segments.
	RecordUpload(ctx context.Context, channel string, broadcast uint64, u segment.Upload, hash uint64, segments int) error
	// AttributeUpload says whose a file is, which came then. Its error is nil if the file may be listed.
	AttributeUpload(ctx context.Context, channel string, f *playlist.File, came time.Time) (playlist.Attribution, error)
	// AttributeEnd returns nil if a closing playlist, whose last file has this number and mark of its name, may be obeyed.
	AttributeEnd(ctx context.Context, channel string, last uint64, name uint32, came time.Time) error
	// EndUploads is End for the uploader whose last file has this number, or is not known if that is negative.
	EndUploads(ctx context.Context, channel string, last int64) error
}

// Follow has onFlight told of each segment as it ends, until the next AddUpload returns.
func (b *Broadcast) Follow(onFlight func(*Flight)) { b.onFlight = onFlight }

// AddUploadSoFar adds the frames of an unfinished upload, from an index on, and advances.
func (b *Broadcast) AddUploadSoFar(u *segmenter.Upload, name segment.Upload, from int, pictureBegun bool) {
	b.upload = name
	b.Feed(func() error {
		if err := b.cutter.AddUploadSoFar(u, from); err != nil {
			return Malformed(err)
		}
		return Malformed(b.Advance(pictureBegun))
	})
}

// AddUpload adds the frames from an index on, and ends a segment with the last. That was read at uploaded, and may have lain unread for so long.
func (b *Broadcast) AddUpload(u *segmenter.Upload, name segment.Upload, from int, uploaded time.Time, unread time.Duration) (err error) {
	// One that came in real time was not there before it was due.
	b.upload, b.uploadUnread = name, min(unread, max(uploaded.Sub(b.uploadedBefore.Add(u.Span())), 0))
	uploaded = uploaded.Add(-b.uploadUnread)
	// One that was here long before the last is not ahead of real time either: the last was late.
	if inRealTime(uploaded.Sub(b.uploadedBefore).Abs(), u.Span()) && b.due.After(uploaded) {
		b.due = uploaded // Any lead that it had was a backlog.
	}
	b.uploaded, b.uploadedBefore = uploaded, uploaded
	cut := false
	b.Feed(func() error { err := b.cutter.AddUpload(u, from); cut = err == nil; return Malformed(err) })
	if b.uploaded, b.onFlight = (time.Time{}), nil; !cut {
		err = context.Cause(b.ctx)
	}
	return err
}

// InSegment reports whether a segment has been submitted, and has not ended.
func (b *Broadcast) InSegment() bool { return b.growing != nil }

// DropUpload submits what has been added of an upload whose rest will not be. The broadcast goes on.
func (b *Broadcast) DropUpload() {
	if b.onFlight = nil; b.ctx.Err() == nil {
		b.Feed(func() error { return Malformed(b.cutter.Flush()) })
	}
}

// InterruptSegment ends an open segment with what it has, for a stream that has stalled or broken off, and whose rest may yet come.
func (b *Broadcast) InterruptSegment() {
	if b.InSegment() {
		b.Feed(func() error { return Malformed(b.cutter.Interrupt()) })
	}
}
