package audience

import (
	"context"
	"errors"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/publisher"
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

// capture makes a segment's bytes.
func (b *broadcaster) capture(e *record.Segment) (data []byte) {
	data, e.Source.Frames = filler.Source(e.Seed, e.Index, int(e.Bytes), e.Source.DurationMs)
	return data
}

// send pushes a signed segment. However late that is, it was ingested when it was due.
func (b *broadcaster) send(ctx context.Context, sender *publisher.Sender, e *record.Segment, data []byte) (push.Outcome, error) {
	return sender.Send(ctx, &e.Source, data, b.Clock.At(e.Due))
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
