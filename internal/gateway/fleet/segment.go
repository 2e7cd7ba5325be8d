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

// An Input is all of a segment's source so far.
type Input struct {
	segment.Prefix
	// Parts holds those that the prefix finishes, if the segment is made in parts.
	Parts []*scheduler.Part
	// Source is nil until the trailer.
	Source *Source
}

func (in *Input) forScheduler() scheduler.Input {
	next := scheduler.Input{Prefix: in.Prefix, Parts: in.Parts}
	if src := in.Source; src != nil {
		picture := src.Expect.Info.Picture
		next.End = &scheduler.End{Trailer: &src.Trailer, Width: picture.Width, Height: picture.Height, WorkMs: src.Expect.WorkMs}
	}
	return next
}

// An EarlyCopy is given every task's output as it is read, unchecked. No call may wait, or keep data.
type EarlyCopy interface {
	// Add takes a rendition's bytes from an offset on. Its worker says that they end at ms.
	Add(rendition string, offset int, data []byte, ms uint32)
	// SendDue follows those of one message. ended says that the source has.
	SendDue(ended bool)
}

// A Segment is one that workers transcode. It carries calls to the scheduler's goroutine, and results back.
type Segment struct {
	scheduled *scheduler.Segment
	results   chan scheduler.Result
	disputed  func()
	// early is nil unless the segment's second copy begins before it is done.
	early EarlyCopy

	// Links' readers check outputs against these, which they need before the scheduler has heard of them.
	header  *proof.Header
	outline *engine.Outline
	input   atomic.Pointer[Input]
}

// Done gives the segment's result, and another after each Review that takes it back.
func (seg *Segment) Done() <-chan scheduler.Result { return seg.results }

// OnDone implements scheduler.Owner.
func (seg *Segment) OnDone(result scheduler.Result) { seg.results <- result }

// OnDispute implements scheduler.Owner.
func (seg *Segment) OnDispute() { go seg.disputed() }

func (seg *Segment) source() *Source { return seg.input.Load().Source }

func (seg *Segment) parts() []*scheduler.Part { return seg.input.Load().Parts }

// copyEarly passes on the bytes that a task's output has just gained.
func (t *task) copyEarly(size int, ms uint32) {
	if early := t.seg.early; early != nil && !t.overran {
		early.Add(t.profile.Name, t.bytes-size, t.last(size), ms)
	}
}

func (seg *Segment) sendEarly() {
	if seg != nil && seg.early != nil {
		seg.early.SendDue(seg.source() != nil)
	}
}

// maxBytes bounds a rendition of what has come.
func (seg *Segment) maxBytes(profile proof.Profile) int {
	in := seg.input.Load()
	if in.Source != nil {
		return in.Source.Expect.MaxBytes(profile)
	}
	return seg.outline.MaxBytes(profile, in.Prefix)
}

// Start begins a segment's jobs on what has come of it. It fills in the request's Owner and DisputeTracker. The outline bounds
// the outputs until the trailer. disputed is called, on a goroutine of its own, when an output that is not yet listed has failed a check.
// early may be nil.
func (f *Fleet) Start(request scheduler.Request, outline *engine.Outline, in Input, early EarlyCopy, disputed func()) *Segment {
	seg := &Segment{results: make(chan scheduler.Result, 1), disputed: disputed, early: early, header: request.Header, outline: outline}
	request.Owner, request.DisputeTracker = seg, segmentDisputes{f, seg}
	seg.scheduled = scheduler.NewSegment(request)
	f.pass(seg, &in, (*scheduler.Scheduler).Submit)
	return seg
}

// Feed passes on more of a source, and at last its trailer.
func (f *Fleet) Feed(seg *Segment, in Input) { f.pass(seg, &in, (*scheduler.Scheduler).Feed) }

// CloseEarly is the last Feed of a segment that will not be listed. Its trailer is the gateway's own, and only lets the workers sign for what they have done.
func (f *Fleet) CloseEarly(seg *Segment, in Input) { f.pass(seg, &in, (*scheduler.Scheduler).Close) }

func (f *Fleet) pass(seg *Segment, in *Input, take func(*scheduler.Scheduler, *scheduler.Segment, scheduler.Input)) {
	seg.input.Store(in)
	f.post(func() { take(f.scheduler, seg.scheduled, in.forScheduler()) })
}

// CheckAll has every job of a segment checked from its trailer on, and not only once Review asks for that.
func (f *Fleet) CheckAll(seg *Segment) { f.leave(func() { f.scheduler.CheckAll(seg.scheduled) }) }

// Abandon cancels a segment's tasks. It is then done, with the outputs that it has.
func (f *Fleet) Abandon(seg *Segment) {
	f.post(func() { f.scheduler.Abandon(seg.scheduled) })
}

// Damaged abandons a segment whose source the gateway itself cannot read, and pays for what its workers have had of it.
func (f *Fleet) Damaged(seg *Segment) {
	f.post(func() { f.scheduler.Damaged(seg.scheduled) })
}

// Listed says that workers can now fetch the segment's outputs.
func (f *Fleet) Listed(seg *Segment) {
	f.leave(func() { f.scheduler.Listed(seg.scheduled) })
}

// Unlisted says that the segment has become a gap.
func (f *Fleet) Unlisted(seg *Segment) {
	f.leave(func() { f.scheduler.Unlisted(seg.scheduled) })
}

// Bill says who bears the segment's tickets: the account those of the renditions that were listed, and as given for the others.
func (f *Fleet) Bill(seg *Segment, listed []string, others v1.Book_Charge) {
	f.leave(func() { f.scheduler.Bill(seg.scheduled, listed, others) })
}

// A Finding is the outcome of a Review.
type Finding uint8

const (
	// Passed lets the result be offered.
	Passed Finding = iota
	// TakenBack says that some outputs are being checked, and that Done will have another result.
	TakenBack
	// InDoubt is in place of TakenBack while an earlier offer may yet commit, since a check that failed could not stop that.
	InDoubt
)

// Review comes before each try to list a result that has been taken from Done. mayCommit says that the last try had no answer.
// It waits until all that has come by now, on the links that may still answer for the segment, has been read.
func (f *Fleet) Review(seg *Segment, standard scheduler.Standard, mayCommit bool) (finding Finding) {
	asked, answer := time.Now(), make(chan Finding, 1)
	review := func() bool {
		switch {
		case f.scheduler.Awaits(seg.scheduled, asked):
			return false
		case mayCommit && !f.scheduler.WouldPassReview(seg.scheduled, standard):
			answer <- InDoubt
		case f.scheduler.Review(seg.scheduled, standard):
			answer <- TakenBack
		default:
			answer <- Passed
		}
		return true
	}
	f.post(func() { f.reviews = append(f.reviews, review) })
	select {
	case finding = <-answer:
	case <-f.stopped:
	}
	return finding
}

// Cause says why workers did not make all of a segment, in words for its broadcaster.
func (f *Fleet) Cause(request *scheduler.Request, result *scheduler.Result) string {
	const maxDetailBytes = 120 // The words are a stranger's.
	switch load, lines := f.Load(), f.LineTrouble(); {
	case result.Failure != "":
		return fmt.Sprintf("workers could not transcode it; the last said %.*q", maxDetailBytes, result.Failure)
	case result.NoChecker:
		return "its jobs must be checked, and the gateway has neither a referee nor a second operator's worker to do that"
	case lines != "":
		return "the gateway could not move it in time: " + lines
	case result.Cut > 0 && len(result.Outputs)+result.Cut == len(request.Ladder):
		return "the gateway is short of workers, bandwidth or memory, so it left out the top renditions"
	case load.Workers == 0:
		return "the gateway has no workers"
	case load.LowestRate > request.RateCap:
		return fmt.Sprintf("every worker asks more than the account's rate cap of %d; raise it with `tombola account cap`", request.RateCap)
	}
	return "no worker made the rendition in time"
}
