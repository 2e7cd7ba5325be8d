package ingest

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file feeds a broadcast whose stream comes in files.

// Two cuts of a file that are within sameCutMs have no frame between them.
const sameCutMs = 3

// ErrReleased stops a broadcast whose feeder has no more use for it. Nothing is amiss, and its playlist is left as it is.
var ErrReleased = errors.New("the broadcast is no longer cut here")

// An UploadArrival says when an upload's last byte came.
type UploadArrival struct {
	At time.Time
	// It may have come up to Doubt earlier. Unread is how long a pause of a gateway has held it up in all.
	Doubt, Unread time.Duration
}

// An uploadFeed is what a broadcast knows of the file that it is cutting.
type uploadFeed struct {
	// next describes the file's next segment. Its Serial is 0 for a stream.
	next playlist.UploadPart
	// onFlight, if set, is told of each segment as it ends.
	onFlight func(*Flight)
	// arrived is when the file's last byte came, and is zero until then. arrivedBefore is that of the file before.
	arrived, arrivedBefore time.Time
	unread                 time.Duration
	// undescribed is the segment that has just ended, until it shows whether that was the file's last.
	undescribed *uploadPart
	// resumed says that the file has its positions already.
	resumed bool
	// placedMs is how much more of the file has positions from an earlier owner.
	placedMs uint32
	// shownMs is how much more of it a backup has shown.
	shownMs uint32
}

// An uploadPart says which upload a flight's segment is from. That is final once described is closed, a moment after the segment's end.
type uploadPart struct {
	value     atomic.Pointer[playlist.UploadPart]
	described chan struct{}
}

// Join goes on, from its next position, with a broadcast that an upload began elsewhere or earlier.
func (s *Server) Join(ctx context.Context, r Request, broadcast playview.Broadcast) (*Broadcast, error) {
	r.Joins = true
	if err := s.Admit(ctx, &r); err != nil {
		return nil, err
	}
	return s.begin(ctx, r, func(b *Broadcast) error {
		b.broken = true                     // Its timestamps may have been shifted where it was cut before.
		b.due = r.Came.At.Add(-maxLateness) // Its next file may well be a late retry.
		b.setOnAir(broadcast)
		return nil
	})
}

// BeginUpload says that the frames from now on are another file's. onFlight is told of each of its segments as that ends.
func (b *Broadcast) BeginUpload(serial uint64, onFlight func(*Flight)) {
	b.upload.next, b.upload.onFlight = playlist.UploadPart{Epoch: b.request.UploadEpoch, Serial: serial}, onFlight
	b.upload.placedMs = 0
}

// SkipPlaced follows BeginUpload, and leaves out the start of the file.
func (b *Broadcast) SkipPlaced(placed playlist.Placed) {
	b.upload.next.Index, b.upload.placedMs = placed.Parts, placed.Ms
}

// passPlaced drops a whole segment of that start. One that reaches past it becomes a gap, since some of its frames have been listed.
func (b *Broadcast) passPlaced(c segmenter.Chunk) error {
	if left := b.upload.placedMs; c.Ms <= left+sameCutMs {
		b.upload.placedMs -= min(left, c.Ms)
		return nil
	}
	b.upload.placedMs = 0
	overdue := b.paceAndDate(c)
	overdue.ingested, overdue.overlaps = time.Now().Add(-deadlines.Gap), true
	return b.launch(overdue)
}

// AddUploadSoFar adds the frames of an unfinished upload, from an index on, and advances.
func (b *Broadcast) AddUploadSoFar(u *segmenter.Upload, file playlist.UploadFile, from int, pictureBegun bool) {
	b.upload.next.File = file
	b.Feed(func() error {
		if err := b.cutter.AddUploadSoFar(u, from); err != nil {
			return Malformed(err)
		}
		return Malformed(b.Advance(pictureBegun))
	})
}

// AddUpload adds the frames from an index on, and ends a segment with the last.
func (b *Broadcast) AddUpload(u *segmenter.Upload, file playlist.UploadFile, from int, came UploadArrival) (err error) {
	feed := &b.upload
	// One that came in real time was not there before it was due.
	arrived := came.At.Add(-min(came.Doubt, max(came.At.Sub(feed.arrivedBefore.Add(u.Span())), 0)))
	// One that was here long before the last is not ahead of real time either: the last was late.
	if inRealTime(arrived.Sub(feed.arrivedBefore).Abs(), u.Span()) && b.due.After(arrived) {
		b.due = arrived // Any lead that it had was a backlog.
	}
	feed.next.File, feed.arrived, feed.arrivedBefore, feed.unread = file, arrived, arrived, min(came.Unread, time.Since(arrived))
	cut := false
	b.Feed(func() error { err := b.cutter.AddUpload(u, from); cut = err == nil; return Malformed(err) })
	feed.describe(cut)
	if feed.arrived, feed.onFlight, feed.shownMs = (time.Time{}), nil, 0; !cut {
		err = context.Cause(b.ctx)
	}
	return err
}

// newPart returns nil for a stream's segment.
func (u *uploadFeed) newPart() *uploadPart {
	if u.next.Serial == 0 {
		return nil
	}
	part := &uploadPart{described: make(chan struct{})}
	part.value.Store(new(u.next))
	u.next.Index++
	return part
}

// ended takes a flight whose segment has. Only the cutter's next step shows whether a whole file has another.
func (u *uploadFeed) ended(f *Flight) {
	if u.undescribed = f.part; u.arrived.IsZero() {
		u.describe(false)
	}
	if u.onFlight != nil {
		u.onFlight(f)
	}
}

func (u *uploadFeed) describe(last bool) {
	if part := u.undescribed; part != nil {
		final := *part.value.Load()
		final.File, final.Last = u.next.File, last
		part.value.Store(&final)
		close(part.described)
		u.undescribed = nil
	}
}

// upload is the Upload of a flight's Segment.
func (f *Flight) upload() *playlist.UploadPart {
	if f.part == nil {
		return nil
	}
	if f.stream.Snapshot().Trailer != nil {
		<-f.part.described
	}
	return f.part.value.Load()
}

// LostPosition reports whether the playlist group has refused a segment the position that it was given.
// An upload is then judged afresh, since only the group knows whether it has another.
func LostPosition(err error) bool {
	return slices.ContainsFunc([]error{
		playview.ErrNotOwner, playview.ErrFenced, playview.ErrConflict, playview.ErrTooLate, playview.ErrTooFarAhead, playview.ErrUnknownChannel,
	}, func(refusal error) bool { return errors.Is(err, refusal) })
}

// Progress returns the broadcast's number, and the position of its next segment.
func (b *Broadcast) Progress() playview.Broadcast {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.current
}

// InPositions has cut give its segments the positions from first on, which their file has already.
func (b *Broadcast) InPositions(first proof.Position, cut func()) {
	b.mu.Lock()
	next := b.current.Next
	b.current.Next = first
	b.mu.Unlock()

	b.upload.resumed = true
	cut()
	b.upload.resumed = false

	b.mu.Lock()
	defer b.mu.Unlock()
	b.current.Next = max(b.current.Next, next)
}

// SkipPositions makes gaps of the next few, as soon as a later one is opened.
func (b *Broadcast) SkipPositions(count int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.current.Next += proof.Position(count); count > 0 {
		b.unanswered.Sent(&proof.Source{Broadcast: b.current.Number, Position: b.current.Next - 1}, time.Now().Add(-deadlines.Gap))
	}
}

// AwaitPositions returns once the playlist group has opened or refused the newest segment that has ended.
func (b *Broadcast) AwaitPositions() {
	for f := b.last; f != nil && f != b.growing && !f.accepted.Load() && !closed(f.Done); {
		time.Sleep(2 * time.Millisecond)
	}
}

// AwaitDecisions returns once every segment is decided or refused. None may be open.
func (b *Broadcast) AwaitDecisions() { b.flights.Wait() }

// InSegment reports whether a segment has been submitted, and has not ended.
func (b *Broadcast) InSegment() bool { return b.growing != nil }

// DropUpload submits what has been added of an upload whose rest will not be. The broadcast goes on.
func (b *Broadcast) DropUpload() {
	if b.upload.onFlight = nil; b.ctx.Err() == nil {
		b.Feed(func() error { return Malformed(b.cutter.Flush()) })
	}
}

// InterruptSegment ends an open segment with what it has, for a stream that has stalled or broken off, and whose rest may yet come.
func (b *Broadcast) InterruptSegment() {
	if b.InSegment() {
		b.Feed(func() error { return Malformed(b.cutter.Interrupt()) })
	}
}
