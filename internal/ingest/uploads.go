package ingest

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ingest/standby"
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
	// Latest is after At if a gateway that forwarded it had such a doubt.
	Latest time.Time
	// LiveBehind, if set, finds a later file that came in real time and waits for this one. Of several, it is the one with the longest wait.
	LiveBehind func() (LiveFile, bool)
}

// A LiveFile is an upload whose 6 s run while it waits. Behind is how much video must be cut after the present file, its own included.
type LiveFile struct{ Waited, Behind time.Duration }

// CameInRealTime reports whether a file of some length came about that long after the one before.
func CameInRealTime(before, came time.Time, length time.Duration) bool {
	return inRealTime(came.Sub(before), length)
}

// An uploadFeed is what a broadcast knows of the file that it is cutting.
type uploadFeed struct {
	cameBy time.Time
	// began is when the file's first frame was made, by its arrival. It is zero while the file is arriving. cut is how much of it has become segments.
	began time.Time
	cut   time.Duration
	// lastCame is when the last whole file came, and lastEnded when its last frame was made.
	lastCame, lastEnded time.Time
	// next describes the file's next segment. Its Serial is 0 for a stream.
	next playlist.UploadPart
	// wantsRenditions says that the file's sender has asked for them.
	wantsRenditions bool
	// onFlight, if set, is told of each segment as it ends.
	onFlight func(*Flight)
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
	// cameBy is the latest that its file can have come. It is zero for one that is cut as it comes.
	cameBy time.Time
	// made is when its first frame was, by its file's arrival, and is zero likewise. Its header says when it was cut, which an outage can put off.
	made            time.Time
	value           atomic.Pointer[playlist.UploadPart]
	described       chan struct{}
	wantsRenditions bool
}

// Join goes on, from its next position, with a broadcast that an upload began elsewhere or earlier.
func (s *Server) Join(ctx context.Context, r Request, broadcast playview.Broadcast) (*Broadcast, error) {
	r.Joins = true
	if err := s.Admit(ctx, &r); err != nil {
		return nil, err
	}
	return s.begin(ctx, r, func(b *Broadcast) error {
		b.submitter.positions().oweDiscontinuity() // Its timestamps may have been shifted where it was cut before.
		b.pacer.expectLateStart()
		b.role.joinAir(broadcast)
		return nil
	})
}

// BeginOnCue is Begin for the file that has got a cue. The broadcast leaves out the start of it, which the backup has shown.
func (s *Server) BeginOnCue(ctx context.Context, r Request, cue *standby.Cue, f *StandbyFile) (*Broadcast, error) {
	return s.begin(ctx, r, func(b *Broadcast) error {
		needed := min(max(f.due.Sub(cue.From), millis(minCostMs)), f.Length)
		if cue.NeedsKeyframe {
			needed = f.Length
		}
		b.submitter.upload.shownMs, b.cutter.clock.next = uint32((f.Length - needed).Milliseconds()), f.due.Add(-needed).UnixMilli()
		if r.RefuseFailback(cue.Reason) != nil {
			return errUploadStandsBy
		}
		err := b.role.goOnAir(Start{Unread: s.Unread(r.Came), Switch: playlist.Switch{Reason: cue.Reason, Replaces: cue.Replaces}})
		if errors.Is(err, playview.ErrFenced) { // Another standby was quicker.
			return errUploadStandsBy
		}
		return err
	})
}

// passShown drops what a backup has shown of a whole segment.
func (b *Broadcast) passShown(c segmenter.Chunk) error {
	upload := &b.submitter.upload
	shown := upload.shownMs
	if upload.shownMs -= min(shown, c.Ms); shown >= c.Ms {
		return nil
	}
	return b.submitter.launch(b.dateAndPace(segmenter.Recut([]segmenter.Chunk{c}, shown, false)[0]))
}

// BeginUpload says that the frames from now on are another file's. onFlight is told of each of its segments as that ends.
func (b *Broadcast) BeginUpload(serial uint64, wantsRenditions bool, onFlight func(*Flight)) {
	feed := &b.submitter.upload
	feed.wantsRenditions, feed.cut = wantsRenditions, 0
	feed.next, feed.onFlight, feed.placedMs = playlist.UploadPart{Epoch: b.request.UploadEpoch, Serial: serial}, onFlight, 0
}

// SkipPlaced follows BeginUpload, and leaves out the start of the file.
func (b *Broadcast) SkipPlaced(placed playlist.Placed) {
	feed := &b.submitter.upload
	feed.next.Index, feed.placedMs, feed.cut = placed.Parts, placed.Ms, millis(placed.Ms)
}

// passPlaced drops a whole segment of that start. One that reaches past it becomes a gap, since some of its frames have been listed.
func (b *Broadcast) passPlaced(c segmenter.Chunk) error {
	if left := b.submitter.upload.placedMs; c.Ms <= left+sameCutMs {
		b.submitter.upload.placedMs -= min(left, c.Ms)
		return nil
	}
	b.submitter.upload.placedMs = 0
	overdue := b.dateAndPace(c)
	overdue.ingested, overdue.overlaps = time.Now().Add(-deadlines.Gap), true
	return b.submitter.launch(overdue)
}

// AddUploadSoFar adds the frames of an unfinished upload, from an index on, and advances.
func (b *Broadcast) AddUploadSoFar(u *segmenter.Upload, file playlist.UploadFile, from int, pictureBegun bool) {
	b.submitter.upload.next.File = file
	b.Feed(func() error {
		if err := b.cutter.segmenter.AddUploadSoFar(u, from); err != nil {
			return Malformed(err)
		}
		return Malformed(b.Advance(pictureBegun))
	})
}

// AddUpload adds the frames from an index on, and ends a segment with the last.
func (b *Broadcast) AddUpload(u *segmenter.Upload, file playlist.UploadFile, from int, came UploadArrival) (err error) {
	feed := &b.submitter.upload
	feed.next.File, feed.cameBy = file, came.Latest
	feed.date(came.At, u.Span())
	defer func() { feed.cameBy, feed.began = time.Time{}, time.Time{} }()
	b.pacer.beginFile(came, u.Span())
	defer b.pacer.endFile()
	cut := false
	b.Feed(func() error { err := b.cutter.segmenter.AddUpload(u, from); cut = err == nil; return Malformed(err) })
	feed.describe(cut)
	if feed.onFlight, feed.shownMs = nil, 0; !cut {
		err = context.Cause(b.ctx)
	}
	return err
}

// date takes a whole file. Those that came together follow each other.
func (u *uploadFeed) date(came time.Time, span time.Duration) {
	if u.began = came.Add(-span); !inRealTime(came.Sub(u.lastCame).Abs(), span) {
		u.began = u.lastEnded
	}
	u.lastCame, u.lastEnded = came, u.began.Add(span)
}

// newPart returns nil for a stream's segment.
func (u *uploadFeed) newPart() *uploadPart {
	if u.next.Serial == 0 {
		return nil
	}
	part := &uploadPart{described: make(chan struct{}), wantsRenditions: u.wantsRenditions, cameBy: u.cameBy}
	if !u.began.IsZero() {
		part.made = u.began.Add(u.cut)
	}
	part.value.Store(new(u.next))
	u.next.Index++
	return part
}

// ended takes a flight whose segment has. Only the cutter's next step shows whether a whole file has another.
func (u *uploadFeed) ended(f *Flight, fileIsWhole bool) {
	if trailer := f.stream.Snapshot().Trailer; trailer != nil {
		u.cut += millis(trailer.Source.DurationMs)
	}
	if u.undescribed = f.part; !fileIsWhole {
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
func (b *Broadcast) Progress() playview.Broadcast { return b.submitter.positions().progress() }

// InPositions has cut give its segments the positions from first on, which their file has already.
func (b *Broadcast) InPositions(first proof.Position, cut func()) {
	defer b.submitter.positions().rewind(first)()
	b.submitter.upload.resumed = true
	cut()
	b.submitter.upload.resumed = false
}

// SkipPositions makes gaps of the next few, as soon as a later one is opened. They stand for all the time until the next frame.
func (b *Broadcast) SkipPositions(count int) {
	if count > 0 {
		b.submitter.positions().skip(count)
		b.Feed(func() error { b.cutter.segmenter.SkipToNextFrame(); return nil })
	}
}

// AwaitPositions returns once the playlist group has opened or refused the newest segment that has ended.
func (b *Broadcast) AwaitPositions() {
	for f := b.submitter.last; f != nil && !b.InSegment() && f.stage() != flightOpened && !closed(f.Done); {
		time.Sleep(2 * time.Millisecond)
	}
}

// AwaitDecisions returns once every segment is decided or refused. None may be open.
func (b *Broadcast) AwaitDecisions() { b.submitter.flights.Wait() }

// DropUpload submits what has been added of an upload whose rest will not be. The broadcast goes on.
func (b *Broadcast) DropUpload() {
	if b.submitter.upload.onFlight = nil; b.ctx.Err() == nil {
		b.Feed(func() error { return Malformed(b.cutter.segmenter.Flush()) })
	}
}

// InterruptSegment ends an open segment with what it has, for a stream that has stalled or broken off, and whose rest may yet come.
func (b *Broadcast) InterruptSegment() {
	if b.InSegment() {
		b.cutter.endSegment()
	}
}
