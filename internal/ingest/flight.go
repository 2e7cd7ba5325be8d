package ingest

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// RefusalPause is how often a refused segment is offered again while it arrives.
const RefusalPause = 500 * time.Millisecond

// A Flight is a segment that has been submitted. Its other exported fields are set once Done is closed.
type Flight struct {
	Done   chan struct{}
	Result Result
	Err    error
	// Position is the one that the segment ended up with. If that was Opened for it, the playlist may list it in spite of Err.
	Position  proof.Position
	Broadcast uint64
	Opened    bool
	// GaveBack says that the segment was refused, and that its position goes to the next.
	GaveBack bool

	// number counts the broadcast's segments from 1.
	number int
	part   *uploadPart
	stream *segment.Stream
	memory *budget.Hold
	// ended is closed when the stream is. timeOut ends the calls for it.
	ended   chan struct{}
	timeOut context.CancelCauseFunc
	// accepted says that the position has been opened, and refused that the latest try was turned down.
	accepted, refused atomic.Bool
	// gapReported says that a try may have started its position's deadline.
	gapReported bool
	// overlaps is that of its datedChunk.
	overlaps bool

	// The broadcast's lock guards these. The last three are set with the trailer.
	header        proof.Header
	discontinuity bool
	ingested      time.Time
	unread        time.Duration
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// place gives a segment the next position. It reports false for one that would then follow a later part of the stream.
func (b *Broadcast) place(f *Flight) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	position, kept := b.kept[f.number]
	if delete(b.kept, f.number); !kept {
		if f.number < b.placed {
			return false
		}
		b.placed, position = f.number, b.current.Next
		f.header.Discontinuity = f.header.Discontinuity || b.broken
		b.current.Next++
		b.broken = false
	}
	f.header.Broadcast, f.header.Position = b.current.Number, position
	if !f.ingested.IsZero() {
		b.unanswered.Sent(f.name(), f.ingested)
	}
	return true
}

// name returns as much of the source as says where it goes.
func (f *Flight) name() *proof.Source {
	return &proof.Source{Broadcast: f.header.Broadcast, Position: f.header.Position}
}

// fly takes a segment from its first frame to its decision. Only its goroutine moves the segment once it is placed.
func (b *Broadcast) fly(ctx context.Context, f *Flight) {
	f.Result, f.Err = b.offer(ctx, f)
	switch {
	case f.part != nil: // An upload never moves to another position.
	case errors.Is(f.Err, playview.ErrTooFarAhead), errors.Is(f.Err, playview.ErrUnknownChannel):
		f.Err = b.restart(ctx, f)
	case errors.Is(f.Err, playview.ErrFenced) && !f.accepted.Load() && b.leftBehind(f):
		f.Err = errMoved
	case errors.Is(f.Err, playview.ErrConflict), errors.Is(f.Err, playview.ErrTooLate):
		f.Err = errMoved // The position was used again, but a gateway had opened it after all.
	}
	if errors.Is(f.Err, errMoved) && b.place(f) {
		f.Result, f.Err = b.offer(ctx, f)
	}
	f.Broadcast, f.Position, f.Opened = f.header.Broadcast, f.header.Position, f.accepted.Load() || f.Err == nil
	if !f.fatal(f.Err) {
		<-f.ended
	}
	if f.Err == nil {
		f.blame()
		b.unanswered.Answered(f.name(), f.ingested)
		b.server.Reserve(b.channel, len(f.stream.Snapshot().Data), StreamBytes)
	}
	if b.settle(f, f.Err) {
		b.server.Report(b.channel, f.Err)
	} else if f.Err == nil {
		b.server.ReportResult(b.channel, f.Result)
	}
}

// offer submits a segment, again and again while the pipeline is unavailable. The last try comes when the segment is overdue:
// it cannot be listed then, but it becomes a gap at once. Any other refusal that time can cure stands only once the segment has ended.
func (b *Broadcast) offer(ctx context.Context, f *Flight) (Result, error) {
	for {
		arriving := !closed(f.ended)
		overdue := !arriving && time.Since(f.ingested) >= deadlines.Gap
		result, err := b.submit(ctx, f)
		f.gapReported = f.gapReported || MayBeGapReported(err)
		pause := retryPause
		switch {
		case err != nil && ctx.Err() != nil:
			return result, context.Cause(ctx)
		case errors.Is(err, ErrSentAway), overdue:
			return result, err
		case arriving && Curable(err):
			pause = RefusalPause
			f.refused.Store(true)
		case !errors.Is(err, ErrUnavailable):
			return result, err
		}
		var ended <-chan struct{}
		if arriving {
			ended = f.ended
		}
		select {
		case <-time.After(pause):
		case <-ended:
		}
		if err := f.stream.Snapshot().Err; err != nil {
			return Result{}, err
		}
	}
}

func (b *Broadcast) submit(ctx context.Context, f *Flight) (Result, error) {
	// Asking each time lets a rotated key end the broadcast. A gateway that sends its senders away must still hear of the position.
	if _, err := b.server.Pipeline.Authorize(ctx, b.request); err != nil && !errors.Is(err, ErrSentAway) {
		return Result{}, err
	}
	return b.server.Pipeline.Submit(ctx, Segment{
		Header: f.header, Stream: f.stream, Memory: f.memory, Delegated: true, Pinned: true, Encoder: b.request, Upload: f.upload,
		Overdue: b.unanswered.Overdue(f.name()), Opened: func() { f.accepted.Store(true) },
	})
}

// Curable reports whether a refusal may be lifted before the segment has ended.
func Curable(err error) bool {
	return errors.Is(err, ErrNoFunds) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrNoWorkers)
}

// A gapReportedError is a refusal that followed one for which the playlist group is told of the position.
type gapReportedError struct{ error }

func (e gapReportedError) Unwrap() error { return e.error }

// AfterGapReport marks the refusal of a segment that some gateway had been unavailable for. Its words stay the same.
func AfterGapReport(refusal error) error { return gapReportedError{refusal} }

// MayBeGapReported reports whether a refused segment's position may become a gap by itself, so that no later segment can take it.
func MayBeGapReported(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.As(err, new(gapReportedError))
}

// fatal reports whether a refusal ends the broadcast.
func (f *Flight) fatal(err error) bool {
	if f.part != nil && LostPosition(err) {
		return true
	}
	return errors.Is(err, playview.ErrFenced) || errors.Is(err, ErrUnauthorized) || errors.Is(err, ErrMalformed) || errors.Is(err, ErrSentAway)
}

// errMoved says that a segment needs another position.
var errMoved = errors.New("the position is not free")

// restart starts a new broadcast for one that an outage left too far behind its encoder, or that a restore has made the ledger forget.
// It keeps a position for this segment and each that has left since, because they learn of it in any order.
func (b *Broadcast) restart(ctx context.Context, f *Flight) error {
	b.restarting.Lock()
	defer b.restarting.Unlock()
	if number := f.header.Broadcast; b.Number() == number {
		request := b.request
		request.Follows = number
		started, err := b.start(ctx, Start{Request: request})
		if err != nil {
			return errors.Join(f.Err, err)
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		b.current, b.kept = started, map[int]proof.Position{}
		for n := f.number; n <= b.placed; n++ {
			b.kept[n] = b.current.Next
			b.current.Next++
		}
	}
	return errMoved
}

// leftBehind reports whether a segment was fenced by its own broadcast's restart.
func (b *Broadcast) leftBehind(f *Flight) bool {
	b.restarting.Lock()
	defer b.restarting.Unlock()
	return f.header.Broadcast != b.Number()
}

// settle acts on a segment's end. A broadcast outlives every refusal that time can cure, and settle reports whether this is one.
func (b *Broadcast) settle(f *Flight, err error) (goesOn bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	src, was := &f.header, b.refused
	if b.refused = err != nil; err == nil {
		if was {
			b.log.Info("segments are accepted again")
		}
		return false
	}
	countRefusal(err)
	switch {
	case src.Broadcast != b.current.Number:
		return false
	case f.fatal(err):
		b.refuse(src.Broadcast, err)
		return false
	case f.Opened:
	case !f.gapReported && src.Position+1 == b.current.Next && (errors.Is(err, ErrNoFunds) || errors.Is(err, ErrOverloaded)):
		// Players get over one discontinuity far better than over a run of gaps.
		b.current.Next, b.broken, f.GaveBack = src.Position, true, true
	default:
		b.broken = b.broken || src.Discontinuity || f.discontinuity
	}
	return true
}
