package ingest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// This file turns the segmenter's chunks into flights, and decides which segments leave before they are whole.

const (
	// maxFlights is more than a stream in real time can reach, from a first frame to callTimeout after the last.
	maxFlights = 7
	// A stream may get maxLeadMs ahead of the clock, and then send maxSpeedMs of itself a second.
	// Its renditions are held in memory that all channels share.
	maxLeadMs  = 60_000
	maxSpeedMs = 1100
	// A segment that is more than maxLateness late begins a backlog, whose rest waits its turn.
	// So 6 s of video leave together at most, which any fleet that keeps up with real time lists in time.
	maxLateness = 4 * time.Second
	// A shorter segment counts as minCostMs.
	minCostMs = 250
	// A stream that was ahead has slowed down once a segment has been arriving for slowedAfter.
	slowedAfter = 400 * time.Millisecond
	// Input is read and sent on as it comes for the last attentiveFor of a segment. That allows for a reader that is a frame's time late.
	attentiveFor = 90 * time.Millisecond
	// verdictWait is how long after a segment's end the next waits to hear that its position was taken.
	verdictWait = 250 * time.Millisecond
)

var (
	errAbandoned = errors.New("the stream broke off in the middle of the segment")
	errAhead     = Reword(ErrTooFast, "the stream's timestamps are a minute ahead of real time, so it is being slowed; send a file with -re, or check the encoder's time base")
)

// Advance sends on what has been added, if the stream comes in real time. Call it inside Feed, whenever more input would have to be waited for.
// pictureBegun says that the first bytes of another video frame have come.
func (b *Broadcast) Advance(pictureBegun bool) error {
	if b.growing == nil && b.gathered == nil && !b.mayLeaveEarly() {
		return nil
	}
	return b.cutter.Advance(pictureBegun)
}

// ReadDelay returns how long input may lie unread, because it would not be sent on sooner. It is 0 near the end of a segment.
func (b *Broadcast) ReadDelay() time.Duration {
	f := b.growing
	if f == nil || !b.realTime {
		return 0
	}
	// After a hiccup of the uplink the timestamps are behind, and after a burst the clock is.
	left := min(b.cutter.Left(), time.Duration(f.header.NominalMs)*time.Millisecond-time.Since(b.lastCut))
	return max(min(left-attentiveFor, time.Duration(max(f.stream.UntilChunkMs(), 1))*time.Millisecond), 0)
}

// mayLeaveEarly reports whether a segment may take a position before it is whole.
func (b *Broadcast) mayLeaveEarly() bool {
	waited := time.Since(b.lastCut)
	if b.standby.active.Load() || b.rivalled && !b.onAir && !b.rivalIsSilent() {
		return false
	}
	if b.last == nil || closed(b.last.Done) {
		return b.realTime || waited >= slowedAfter
	}
	// The position of a segment that is refused is used again, which it cannot be once the next has been taken.
	return b.realTime && (b.last.accepted.Load() || !b.last.refused.Load() && waited >= verdictWait)
}

// A datedChunk has passed the limit on speed, and its header has its date.
type datedChunk struct {
	segmenter.Chunk
	// ingested is when a whole segment's 6 s began, or zero if they have not. unread is how long it had lain unread by then.
	ingested time.Time
	unread   time.Duration
	// due is when a whole segment's first frame was.
	due time.Time
	// overlaps says that it must be a gap, since another gateway has listed its first frames.
	overlaps bool
}

// emit takes each chunk from the cutter, whatever the encoder's role.
func (b *Broadcast) emit(c segmenter.Chunk) (err error) {
	b.upload.describe(false)
	switch cause := context.Cause(b.ctx); {
	// A segment that has its position may still be ended. The playlist says whether that has gone to the next broadcast.
	case errors.Is(cause, playview.ErrFenced) && c.Header != nil, errors.Is(cause, ErrUnauthorized):
		err = cause
	case b.startRefused != nil:
		err = b.startRefused
	case !b.onAir:
		err = b.takeOffAir(b.paceAndDate(c))
	case b.upload.placedMs > sameCutMs:
		err = b.passPlaced(c)
	case b.upload.shownMs > 0:
		err = b.passShown(c)
	case c.Header != nil:
		b.abandon(errAbandoned)
		err = b.launch(b.paceAndDate(c))
	case b.growing == nil:
		err = errAbandoned
	default:
		err = b.extend(b.growing, b.paceAndDate(c))
	}
	if err != nil {
		b.abandon(fmt.Errorf("%w: %w", errAbandoned, err))
	}
	return err
}

// paceAndDate holds back a stream that is too fast, and dates a segment at its first chunk.
func (b *Broadcast) paceAndDate(c segmenter.Chunk) datedChunk {
	if c.Header != nil {
		header := *c.Header
		date, setBack := b.clock.date(time.Now().UnixMilli()-int64(c.Ms), !header.Discontinuity)
		// A playlist's dates can go back only at a discontinuity.
		header.Channel, header.Time, header.Discontinuity = b.channel, date, header.Discontinuity || setBack
		c.Header = &header
	}
	dated := datedChunk{Chunk: c}
	if c.Last {
		dated.due = b.uncut.cut(time.Now(), dated.length())
		b.clock.end(c.Ms)
		b.unpacedMs += int(max(c.Ms, minCostMs))
	}
	if c.Header != nil {
		b.keepPace()
	}
	return dated
}

func (b *Broadcast) keepPace() {
	defer b.holdBack()()
	cost := b.burstAllowance.discount(b.unpacedMs, b.server.present(), b.realTime)
	b.unpacedMs = 0
	// A file or a pipe is simply read more slowly. An encoder at the end of a connection may not expect that.
	if p := b.request.Protocol; b.onAir && (p == ProtocolRTMP || p == ProtocolSRT) && b.pace.Tokens() < float64(cost) {
		b.server.Report(b.channel, errAhead)
	}
	_ = b.pace.WaitN(b.ctx, cost) // A stopped broadcast has little left.
}

// holdBack marks a wait in which no input is read. That is no idleness of the encoder, and no sign of real time.
func (b *Broadcast) holdBack() (release func()) {
	began := time.Now()
	b.idle.Stop()
	return func() {
		b.lastCut = b.lastCut.Add(time.Since(began))
		b.expectMore()
	}
}

// awaitTurn never waits in real time. A stream that is ahead goes one whole segment at a time,
// so that it takes no more of the workers than they can finish in time. A segment whose 6 s have begun cannot wait for that.
func (b *Broadcast) awaitTurn(c datedChunk) {
	defer b.holdBack()()
	if wait := time.Until(b.due); c.Last && c.ingested.IsZero() && b.last != nil && wait > 0 {
		select {
		case <-b.last.Done:
		case <-time.After(wait):
		}
	}
	b.slots <- struct{}{}
}

// launch submits a segment with its first chunk.
func (b *Broadcast) launch(c datedChunk) error {
	b.awaitTurn(c)
	defer b.expectMore()
	b.launched++
	ctx, timeOut := context.WithCancelCause(context.WithoutCancel(b.ctx))
	f := &Flight{Done: make(chan struct{}), ended: make(chan struct{}), timeOut: timeOut, number: b.launched, header: *c.Header}
	f.part, f.gapReported, f.overlaps = b.upload.newPart(), b.upload.resumed, c.overlaps
	if c.Last {
		f.memory = b.held.Split(len(c.Data))
		b.place(f)
		f.stream = segment.Whole(c.Data, b.trailer(f, c))
		b.seal(f)
	} else {
		if err := b.startStream(f, c); err != nil {
			<-b.slots
			return err
		}
		b.place(f)
	}
	b.last = f
	b.flights.Go(func() {
		b.fly(ctx, f)
		if f.Err == nil && !f.Result.Gap {
			b.listed.Store(true)
		}
		timeOut(nil)
		f.memory.Release()
		close(f.Done)
		<-b.slots
	})
	return nil
}

// startStream makes room for a segment a little larger than the last few, so that it is seldom copied as it grows.
func (b *Broadcast) startStream(f *Flight, c datedChunk) error {
	f.memory = b.server.Memory.Hold(b.channel)
	size := max(len(c.Data), b.lastBytes*9/8)
	if f.memory.Resize(size) != nil {
		size = len(c.Data)
	}
	if err := f.memory.Resize(size); err != nil {
		return err
	}
	f.memory.Share() // The flight may be over before the stream is.
	f.stream, b.growing = segment.New(f.header.NominalMs, size), f
	f.stream.LowLatency = b.server.Pipeline.LowLatency(b.channel)
	f.stream.Append(c.Data, c.Frames, c.Ms)
	b.written = len(c.Data)
	return nil
}

func (b *Broadcast) extend(f *Flight, c datedChunk) error {
	if c.Last {
		// The key may have been rotated since the header.
		if _, err := b.server.Pipeline.Authorize(b.ctx, b.request); errors.Is(err, ErrUnauthorized) {
			b.stop(err)
			return err
		}
	}
	// A buffer that is outgrown is replaced by one up to a quarter larger than it must be.
	if b.written += len(c.Data); b.written > f.stream.Memory() {
		if err := f.memory.Resize(b.written*5/4 + PieceBytes); err != nil {
			return err
		}
	}
	if c.Last {
		f.stream.End(c.Data, b.trailer(f, c))
	} else if f.stream.Append(c.Data, c.Frames, c.Ms); b.cutter.Left() < attentiveFor {
		f.stream.Show() // What a worker has not done by the trailer is waited for.
	}
	_ = f.memory.Resize(f.stream.Memory()) // It does not grow.
	if c.Last {
		b.growing = nil
		f.memory.Release()
		b.seal(f)
		b.expectMore()
	}
	return nil
}

// startDeadline starts the 6 s of a segment that has ended.
func (b *Broadcast) startDeadline(c *datedChunk) {
	now, length := time.Now(), time.Duration(c.Ms)*time.Millisecond
	c.ingested, c.unread = b.ingested(length)
	b.realTime, b.lastCut = inRealTime(now.Sub(b.lastCut), length), now
}

func (b *Broadcast) trailer(f *Flight, c datedChunk) segment.Trailer {
	if c.ingested.IsZero() {
		b.startDeadline(&c)
	}
	ingested, length := c.ingested, time.Duration(c.Ms)*time.Millisecond
	b.due = ingested.Add(b.lead(ingested) + max(length, minCostMs*time.Millisecond))

	b.mu.Lock()
	defer b.mu.Unlock()
	// The segment before may have been lost since this one began.
	f.ingested, f.discontinuity, b.broken = ingested, c.Discontinuity || b.broken, false
	f.unread = c.unread
	endDue := earliest(c.due.Add(length), ingested)
	b.activity.lastCut.Store(&cutSegment{f.header.Broadcast, f.header.Position, endDue, b.request.Buffer.early(b.activity.lastCut.Load(), length, endDue)})
	b.unanswered.Sent(f.name(), ingested)
	end := segment.Trailer{Ingested: ingested}
	end.Source = proof.Source{DurationMs: c.Ms, Frames: c.Frames, Discontinuity: f.discontinuity}
	return end
}

// lead returns how far a segment is ahead of its sender's schedule. A late one has a negative lead,
// which keeps the schedule where it was, so that the punctual one behind it does not seem early.
func (b *Broadcast) lead(ingested time.Time) time.Duration {
	lead := b.due.Sub(ingested)
	if b.realTime {
		lead = min(lead, 0) // Any lead that it had was a backlog.
	}
	if b.due.IsZero() {
		return 0
	}
	return max(lead, -maxLateness)
}

// inRealTime reports whether media of some length took about that long to come.
func inRealTime(took, length time.Duration) bool { return took >= length*3/4 }

// ingested returns when the 6 s begin of a segment that has just been cut, and how long it lay unread.
// An upload's wait for its turn or its broadcast counts, unless it is ahead of real time.
func (b *Broadcast) ingested(length time.Duration) (_ time.Time, unread time.Duration) {
	now := b.server.present()
	switch unread = b.backlog.end(now, length); {
	case b.upload.arrived.IsZero():
		return now.At.Add(-unread), unread
	case b.due.After(now.At):
		return now.At, 0
	}
	return latest(b.upload.arrived, b.due), b.upload.unread
}

// seal tells a flight that its stream has ended.
func (b *Broadcast) seal(f *Flight) {
	b.lastBytes = max(len(f.stream.Snapshot().Data), b.lastBytes*15/16)
	close(f.ended)
	b.noteEnded(f)
	timeOut := f.timeOut // The timer must not keep the stream.
	time.AfterFunc(callTimeout, func() { timeOut(context.DeadlineExceeded) })
	b.upload.ended(f)
}

// abandon aborts a segment that has begun and cannot be ended.
func (b *Broadcast) abandon(cause error) {
	if f := b.growing; f != nil {
		b.growing = nil
		f.stream.Abort(cause)
		f.memory.Release()
		b.seal(f)
	}
}

// expectMore restarts the wait for input. A long upload buys the time until the next is due.
func (b *Broadcast) expectMore() {
	b.idle.restart(IdleTimeout + min(max(time.Until(b.due), 0), maxLeadMs*time.Millisecond))
}
