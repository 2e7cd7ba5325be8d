package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// IdleTimeout allows for an encoder that starts just after a keyframe, with 10 s to the next.
const IdleTimeout = 20 * time.Second

var (
	errIdle = fmt.Errorf("no playable video or audio came for %s", IdleTimeout)
	// ErrFinished is the cause with which a broadcast stops when its encoder says that it is over.
	ErrFinished = errors.New("the encoder finished")
)

// A Broadcast cuts one encoder's stream and submits the segments. One goroutine at a time
// feeds it, and must call Finish. Anyone may stop it.
//
// Frames go to the cutter. The role decides what becomes of each chunk: on air, it goes to the submitter when the pacer lets it.
type Broadcast struct {
	*encoder
	// serving ends when its server stops.
	serving context.Context

	input     *input
	cutter    *cutter
	role      *role
	pacer     *pacer
	submitter *submitter
}

// Begin authorizes an encoder. Its broadcast takes the place of any other on the channel with its first segment.
func (s *Server) Begin(ctx context.Context, r Request) (*Broadcast, error) {
	return s.begin(ctx, r, func(b *Broadcast) error {
		if !r.Capabilities().SendsFiles {
			return nil
		}
		return b.role.goOnAir(Start{Unread: s.Unread(r.Came)})
	})
}

// begin makes a broadcast, which prepare may put on air.
func (s *Server) begin(ctx context.Context, r Request, prepare func(*Broadcast) error) (*Broadcast, error) {
	channel, err := s.Pipeline.Authorize(ctx, r)
	if err != nil {
		return nil, err
	}
	if r.Channel = channel; r.Came.At.IsZero() {
		r.Came = s.present()
	}
	held := s.Memory.Hold(channel)
	if err := held.Resize(broadcastBytes); err != nil {
		return nil, err
	}
	b := s.newBroadcast(ctx, r, held)
	if err := prepare(b); err != nil {
		b.stop(err)
		held.Release()
		return nil, err
	}
	b.pacer.startReading()
	b.input.lastFrame = time.Now()
	b.role.choose(s.startReports(b))
	return b, nil
}

func (s *Server) newBroadcast(ctx context.Context, r Request, held *budget.Hold) *Broadcast {
	e := &encoder{server: s, request: r, channel: r.Channel}
	e.log = slog.With("channel", e.channel).With(e.logFields()...)
	e.ctx, e.stop = context.WithCancelCause(ctx)
	b := &Broadcast{encoder: e, serving: ctx, pacer: newPacer(e), role: new(role)}
	b.submitter = newSubmitter(e, b.pacer, held, b.role.refuse)
	b.cutter = newCutter(e, held, cutterOutput{emit: b.emit, room: b.submitter.room, isStandby: b.role.isStandby})
	b.input = newInput(s, b.cutter.endSegment)
	b.role.encoder, b.role.input, b.role.cutter, b.role.pacer, b.role.submitter = e, b.input, b.cutter, b.pacer, b.submitter
	return b
}

// Number returns that of the broadcast, or 0 until it is on air.
func (b *Broadcast) Number() uint64 { return b.submitter.positions().number() }

// HasListed reports whether any of its segments was.
func (b *Broadcast) HasListed() bool { return b.submitter.courier.listed.Load() }

// Context ends when no more input is wanted.
func (b *Broadcast) Context() context.Context { return b.ctx }

// Stop ends the input. Only the first cause counts.
func (b *Broadcast) Stop(cause error) { b.stop(cause) }

// TakeTrouble returns the newest cause of a gap or refusal that the encoder has not been told of, if any.
func (b *Broadcast) TakeTrouble() error {
	if trouble := b.trouble.Swap(nil); trouble != nil {
		return *trouble
	}
	return nil
}

// Feed runs read, which hands frames to the cutter, and stops the broadcast for any cause that it returns.
// Its panic stops only the broadcast, so it must do nothing but parse.
func (b *Broadcast) Feed(read func() error) { b.cutter.feed(read) }

// Expect says which tracks the stream has declared so far. Call it inside Feed, before Add.
func (b *Broadcast) Expect(video, audio bool) { b.cutter.segmenter.Expect(video, audio) }

// ExpectAskedKeyframes says that its sender is asked for one every 2 s. Call it inside Feed, before Add.
func (b *Broadcast) ExpectAskedKeyframes() { b.cutter.segmenter.ExpectAskedKeyframes() }

// Add takes the stream's next frame. Call it inside Feed.
func (b *Broadcast) Add(codec mpegts.Codec, frame mpegts.Frame) error {
	b.input.noteFrame(time.Now())
	if err := b.cutter.add(codec, frame); err != nil {
		return err
	}
	return b.role.change(false)
}

// NotePartOfFrame says that one is still arriving, so its sender has not stalled. Call it inside Feed.
func (b *Broadcast) NotePartOfFrame() { b.input.fed = true }

// Advance sends on what has been added, if the stream comes in real time. Call it inside Feed, whenever more input would have to be waited for.
// pictureBegun says that the first bytes of another video frame have come.
func (b *Broadcast) Advance(pictureBegun bool) error {
	begun := b.InSegment() || b.role.gathered != nil
	if !begun && (b.role.wantsWholeSegments() || !b.submitter.mayLeaveEarly()) {
		return nil
	}
	return b.cutter.segmenter.Advance(pictureBegun)
}

// InSegment reports whether a segment has been submitted, and has not ended.
func (b *Broadcast) InSegment() bool { return b.submitter.growing != nil }

// ReadDelay returns how long input may lie unread, because it would not be sent on sooner. It is 0 near the end of a segment.
func (b *Broadcast) ReadDelay() time.Duration {
	if !b.InSegment() || !b.pacer.realTime {
		return 0
	}
	return b.submitter.readDelay(b.cutter.segmenter.Left())
}

// Await runs wait, which blocks until there is more input and leaves the broadcast alone. Call it inside Feed.
func (b *Broadcast) Await(wait func()) {
	// After a burst, most of a segment is in the cutter, though none has begun.
	mayStall := b.InSegment() || b.role.isOnAir() && b.cutter.uncut.length > 0
	b.input.await(wait, mayStall, mayStall || b.role.isStandby())
}

// ShouldMove reports whether the encoder should be asked to connect again, to the process that now has the ports.
// A primary that is a standby is not, since it would come back as the newest encoder.
func (b *Broadcast) ShouldMove() bool {
	return closed(b.server.HandedOver) && (b.request.Backup || !b.role.isStandby())
}

// NoteMove says that the encoder has been asked to connect again. A standby then gives it the time for that.
func (b *Broadcast) NoteMove() { b.role.moving = true }

// emit takes each chunk from the cutter.
func (b *Broadcast) emit(c segmenter.Chunk) (err error) {
	upload := &b.submitter.upload
	upload.describe(false)
	switch cause := context.Cause(b.ctx); {
	// A segment that has its position may still be ended. The playlist says whether that has gone to the next broadcast.
	case errors.Is(cause, playview.ErrFenced) && c.Header != nil, errors.Is(cause, ErrUnauthorized):
		if err = cause; b.role.isOnAir() {
			dated := b.cutter.date(c)
			b.role.keepUnsent(dated, b.role.arrivalOf(dated))
		}
	case b.role.state() == roleRefused:
		err = b.role.failure
	case !b.role.isOnAir():
		err = b.role.takeOffAir(b.dateAndPace(c))
	case upload.placedMs > sameCutMs:
		err = b.passPlaced(c)
	case upload.shownMs > 0:
		err = b.passShown(c)
	default:
		err = b.submitter.take(b.dateAndPace(c))
	}
	if err != nil {
		b.submitter.abandon(fmt.Errorf("%w: %w", errAbandoned, err))
	}
	return err
}

func (b *Broadcast) dateAndPace(c segmenter.Chunk) datedChunk {
	dated := b.cutter.date(c)
	b.pacer.noteMemoryWait()
	b.pacer.limitSpeed(dated, b.role.isOnAir())
	return dated
}

// Finish submits what is left of a stopped broadcast, waits for it, and returns why it stopped.
// Only an encoder that finished closes the playlist, unless a standby goes on. Any other may be back.
func (b *Broadcast) Finish() error {
	cause := context.Cause(b.ctx)
	b.role.stepDownIfDisplaced()
	unflushed := b.flush(cause)
	undecodable := Malformed(b.cutter.segmenter.Undecodable())
	b.submitter.abandon(errAbandoned)
	b.cutter.dropFrames()
	b.cutter.held.Release()
	b.input.reading.Store(true) // Its silence goes on.
	b.submitter.flights.Wait()
	b.pacer.idle.Stop()

	last := b.role.leave()
	switch {
	case errors.Is(cause, ErrReleased):
		cause = nil
	case !errors.Is(cause, ErrFinished):
	case last == roleOnAir:
		cause = cmp.Or(b.server.awaitEnd(b.serving, b.channel, b.Progress()), undecodable)
	case last == roleRefused:
		cause = b.role.failure
	default:
		cause = cmp.Or(unflushed, undecodable, b.role.failure)
	}
	b.reportEnd(cause, last == roleOnAir)
	return cause
}

// flush submits the frames that are in no segment yet, unless they could only do harm.
func (b *Broadcast) flush(cause error) (unflushed error) {
	finished, onAir := errors.Is(cause, ErrFinished), b.role.isOnAir()
	if !onAir && !b.role.isStandby() {
		b.request.Gone = !finished && !errors.Is(cause, ErrUnavailable)
	}
	switch {
	case !finished && b.input.waited >= deadlines.Gap: // What is left is too old to list, and would only bring the broadcast back on air.
	case errors.Is(cause, ErrUnauthorized): // It would be refused too.
	case !onAir && (errors.Is(cause, ErrMalformed) || OutOfMemory(cause)): // It must not take the channel over with the little that came before.
	default:
		b.Feed(func() error { unflushed = Malformed(b.cutter.end()); return unflushed })
	}
	return unflushed
}
