package audience

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// next draws the broadcaster's next segment, which has no position or bytes yet.
func (b *broadcaster) next(due record.Time) *record.Segment {
	e := &record.Segment{Channel: uint32(b.channel.Index), Due: due, Seed: b.seed, Index: b.index}
	e.Bytes = uint32(min(b.channel.Bytes.Draw(b.random), proof.MaxSourceBytes/2))
	e.Source.DurationMs = uint32(b.channel.Period.Milliseconds())
	b.index++
	return e
}

// A take is one segment on its way from the camera to the publisher.
type take struct {
	*broadcaster
	sender *pushclient.Sender
	event  *record.Segment
	data   []byte
	// steps is how many parts it is handed over in: its frames, or one.
	steps uint32
	// fault is Stopped, Vanished, Missigned or zero.
	fault record.MishapKind
	// opened says that some gateway has taken its position, or may have started its deadline.
	opened bool
}

// capture makes a segment's bytes.
func (b *broadcaster) capture(e *record.Segment) *take {
	t, src := &take{broadcaster: b, sender: b.sender, event: e, steps: 1}, &e.Source
	t.data, src.Frames = filler.Source(e.Seed, e.Index, int(e.Bytes), src.DurationMs)
	src.Time, src.FrameRate = uint64(b.Clock.At(e.Due-b.channel.Period).UnixMilli()), src.Header().FrameRate
	if b.sending == scenario.SendFrames {
		t.steps = src.Frames
	}
	return t
}

// captured returns when the camera has finished that many steps. The last is when the segment is due.
func (t *take) captured(steps uint32) record.Time {
	return t.event.Due - t.channel.Period*time.Duration(t.steps-steps)/time.Duration(t.steps)
}

// half is how many steps are sent of a segment that stops.
func (t *take) half() uint32 { return (t.steps + 1) / 2 }

// play hands each frame to the publisher once it is captured and the uplink carries it, and the trailer with the last.
// However late that is, the segment was ingested when it was due. It returns the publisher's answer.
func (t *take) play(ctx context.Context) (outcome push.Outcome, err error) {
	e, last := t.event, t.steps
	stops := t.fault == record.Stopped || t.fault == record.Vanished
	if stops {
		last = t.half()
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, t.Clock.At(e.Due+stoppedFor))
		defer cancel()
	}
	header, stream := e.Source.Header(), segment.New(e.Source.DurationMs, 0)
	stream.LowLatency = t.sender.LowLatency()
	var sending sync.WaitGroup
	for step, end, began := uint32(1), 0, false; step <= last; step++ {
		t.Clock.Sleep(ctx, t.release(t.captured(step)))
		e.Lag = max(e.Lag, t.Clock.Now()-t.captured(step))
		if step == t.steps && !stops {
			t.end(stream)
		} else {
			end = filler.FrameEnd(t.data, end)
			stream.Adopt(t.data[:end])
			stream.Append(nil, step, e.Source.DurationMs*step/t.steps)
		}
		// What piled up in a stall leaves at once.
		if now := t.Clock.Now(); !began && (step == last || t.captured(step+1) > now) {
			if began, e.Began = true, now; step == t.steps {
				e.Began = cmp.Or(e.Sent, now)
			}
			sending.Go(func() { outcome, err = t.publish(ctx, header, stream) })
		}
	}
	if stops {
		t.sender.Sign(&e.Source, t.data) // For the record alone.
		t.noteMishap(e, record.Mishap{Kind: t.fault, At: t.Clock.Now()})
		t.Clock.Sleep(ctx, e.Due)
		e.Sent = e.Due
	}
	sending.Wait()
	return outcome, err
}

// end signs the segment, and gives the stream its last frames and its trailer.
func (t *take) end(stream *segment.Stream) {
	e := t.event
	t.sender.Sign(&e.Source, t.data)
	signed := e.Source
	if t.fault == record.Missigned {
		t.sender.Sign(&signed, t.data[1:])
	}
	e.Sent = t.Clock.Now()
	stream.Adopt(t.data)
	stream.End(nil, segment.Trailer{Source: signed, Ingested: t.Clock.At(e.Due)})
	for kind, happened := range [...]bool{record.Held: t.release(e.Due) > e.Due, record.Poisoned: t.poison.Fails(&e.Source), record.Missigned: t.fault == record.Missigned} {
		if happened {
			t.noteMishap(e, record.Mishap{Kind: record.MishapKind(kind), At: e.Sent})
		}
	}
}

// publish does as the real publisher: a refusal that time can cure stands only once the segment has ended.
func (t *take) publish(ctx context.Context, header proof.Header, stream *segment.Stream) (outcome push.Outcome, err error) {
	_ = ingest.Offer(ctx, stream, func() error { // The record wants the last answer, and not why it was the last.
		outcome, err = t.sender.Stream(ctx, header, stream, func() { t.opened = true })
		t.opened = t.opened || ingest.MayBeGapReported(err)
		return err
	})
	return outcome, err
}

// sendWhole pushes a segment that has been signed.
func (t *take) sendWhole(ctx context.Context, sender *pushclient.Sender) (push.Outcome, error) {
	return sender.Send(ctx, &t.event.Source, t.data, t.Clock.At(t.event.Due))
}

func outcomeOf(outcome push.Outcome, err error) record.Outcome {
	switch {
	case errors.Is(err, ingest.ErrNoFunds):
		return record.NoFunds
	case errors.Is(err, ingest.ErrOverloaded):
		return record.Overloaded
	case err != nil:
		return record.Unknown
	case outcome == push.Gap:
		return record.Gap
	default:
		return record.Listed
	}
}
