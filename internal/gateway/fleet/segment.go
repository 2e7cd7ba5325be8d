package fleet

import (
	"fmt"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A Source is a whole segment whose signed statement has been held against its bytes.
type Source struct {
	segment.Trailer
	Whole  segment.Prefix
	Digest proof.Hash
	Expect *validate.Expectation
}

// A Segment is one that workers transcode. One goroutine makes the calls about it, and leaves its Owner alone.
type Segment struct {
	scheduler.Segment
	// Outline bounds its outputs while it arrives.
	Outline *engine.Outline
	// Disputed is called, on a goroutine of its own, when an output that is not yet listed has failed a check.
	Disputed func()

	// Readers need these before the scheduler has heard of them. source is nil until the trailer.
	input  atomic.Pointer[segment.Prefix]
	source atomic.Pointer[Source]
	parts  atomic.Pointer[[]*scheduler.Part]
	done   chan struct{}
}

// Done is closed once Outputs is ready. After Review has taken the segment back, it must be called again.
func (seg *Segment) Done() <-chan struct{} { return seg.done }

// OnDone implements scheduler.Owner.
func (seg *Segment) OnDone() { close(seg.done) }

// OnDispute implements scheduler.Owner.
func (seg *Segment) OnDispute() { go seg.Disputed() }

// maxBytes bounds a rendition of what has come.
func (seg *Segment) maxBytes(profile proof.Profile) int {
	if src := seg.source.Load(); src != nil {
		return src.Expect.MaxBytes(profile)
	}
	return seg.Outline.MaxBytes(profile, *seg.input.Load())
}

// Start begins a segment's jobs on what has come of it. The source is nil unless that is all of it.
func (f *Fleet) Start(seg *Segment, input segment.Prefix, src *Source) {
	seg.Owner, seg.DisputeTracker, seg.done = seg, segmentDisputes{f, seg}, make(chan struct{})
	seg.input.Store(&input)
	var trailer *segment.Trailer
	if seg.source.Store(src); src != nil {
		trailer, seg.WorkMs = &src.Trailer, src.Expect.WorkMs
	}
	parts := seg.Parts()
	f.post(func() {
		seg.SetParts(parts)
		f.scheduler.Submit(&seg.Segment, input, trailer)
	})
}

// Feed passes on more of a source.
func (f *Fleet) Feed(seg *Segment, input segment.Prefix) {
	seg.input.Store(&input)
	parts := seg.Parts()
	f.post(func() {
		seg.SetParts(parts)
		f.scheduler.Input(&seg.Segment, input)
	})
}

// End passes on the rest of a source, and sets Width and Height, which the caller must not read again until Done.
// If the segment is not wanted, its trailer is the gateway's own, and only lets the workers sign for what they have done.
func (f *Fleet) End(seg *Segment, src *Source, wanted bool) {
	seg.source.Store(src)
	parts := seg.Parts()
	f.post(func() {
		seg.SetParts(parts)
		// If sound came first, the picture was not known until now.
		seg.Width, seg.Height, seg.WorkMs = src.Expect.Info.Picture.Width, src.Expect.Info.Picture.Height, src.Expect.WorkMs
		f.scheduler.End(&seg.Segment, src.Whole, &src.Trailer, wanted)
	})
}

// CheckAll has every job of a segment checked from its End on, and not only once Review asks for that.
func (f *Fleet) CheckAll(seg *Segment) { f.leave(func() { seg.CheckAll() }) }

// Abandon cancels a segment's tasks. It is then done, with the outputs that it has.
func (f *Fleet) Abandon(seg *Segment) {
	f.post(func() { f.scheduler.Abandon(&seg.Segment) })
}

// Damaged abandons a segment whose source the gateway itself cannot read, and pays for what its workers have had of it.
func (f *Fleet) Damaged(seg *Segment) {
	f.post(func() { f.scheduler.Damaged(&seg.Segment) })
}

// Listed says that workers can now fetch the segment's outputs.
func (f *Fleet) Listed(seg *Segment) {
	f.leave(func() { f.scheduler.Listed(&seg.Segment) })
}

// Unlisted says that the segment has become a gap.
func (f *Fleet) Unlisted(seg *Segment) {
	f.leave(func() { f.scheduler.Unlisted(&seg.Segment) })
}

// Bill says who bears the segment's tickets: the account those of the renditions that were listed, and as given for the others.
func (f *Fleet) Bill(seg *Segment, listed []string, others v1.Book_Charge) {
	f.leave(func() { f.scheduler.Bill(&seg.Segment, listed, others) })
}

// Review comes before each try to list a segment, and reports whether it was taken back to have some outputs checked.
// It waits until all that has come by now, on the links that may still answer for the segment, has been read.
func (f *Fleet) Review(seg *Segment, standard scheduler.Standard) (takenBack bool) {
	asked, answer := time.Now(), make(chan bool, 1)
	review := func() bool {
		if f.scheduler.Awaits(&seg.Segment, asked) {
			return false
		}
		seg.done = make(chan struct{})
		takenBack := f.scheduler.Review(&seg.Segment, standard)
		if !takenBack {
			seg.OnDone()
		}
		answer <- takenBack
		return true
	}
	f.post(func() { f.reviews = append(f.reviews, review) })
	select {
	case takenBack = <-answer:
	case <-f.stopped:
	}
	return takenBack
}

// Cause says why workers did not make all of a segment that is done, in words for its broadcaster.
func (f *Fleet) Cause(seg *Segment) string {
	const maxDetailBytes = 120 // The words are a stranger's.
	switch load, lines := f.Load(), f.LineTrouble(); {
	case seg.Failure != "":
		return fmt.Sprintf("workers could not transcode it; the last said %.*q", maxDetailBytes, seg.Failure)
	case seg.NoChecker:
		return "its jobs must be checked, and the gateway has neither a referee nor a second operator's worker to do that"
	case lines != "":
		return "the gateway could not move it in time: " + lines
	case seg.Cut > 0 && len(seg.Outputs)+seg.Cut == len(seg.Ladder):
		return "the gateway is short of workers, bandwidth or memory, so it left out the top renditions"
	case load.Workers == 0:
		return "the gateway has no workers"
	case load.LowestRate > seg.RateCap:
		return fmt.Sprintf("every worker asks more than the account's rate cap of %d; raise it with `tombola account cap`", seg.RateCap)
	}
	return "no worker made the rendition in time"
}
