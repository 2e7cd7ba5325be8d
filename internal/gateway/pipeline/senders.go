package pipeline

import (
	"context"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// This file answers for senders that have no broadcast at this gateway.

// Preview implements ingest.Pipeline.
func (p *Pipeline) Preview(ctx context.Context, header *proof.Header, first []byte, end *proof.Source) error {
	p.Registry.Refresh(ctx) // A cap may be moments old.
	channel, err := p.channel(header.Channel, false)
	if err != nil {
		return nil //nolint:nilerr // Start says so, in its own order.
	}
	start := segment.Snapshot{Prefix: segment.Prefix{Data: first}}
	if end != nil {
		start.Frames, start.Ms, start.Trailer = end.Frames, end.DurationMs, &segment.Trailer{Source: *end}
	}
	t, err := p.newTranscoding(channel, &ingest.Segment{Header: *header, Delegated: true}, start)
	if err != nil {
		return err
	}
	t.state = new(channelState) // The broadcast on air keeps its own.
	switch err := p.checkInput(t, t.source); {
	case err != nil || channel.Settings.GetMaxKbps() == 0:
		return err
	case end == nil:
		return ingest.ErrNeedsWhole
	case t.state.input.excessBits > 0:
		return ingest.ErrHeavyStart
	}
	return nil
}

// CheckOrder implements ingest.Gateway. Where the stream key alone can broadcast, it can also start and end.
func (p *Pipeline) CheckOrder(ctx context.Context, name string, order proof.Statement) error {
	if order == nil {
		p.Registry.Refresh(ctx) // The channel may have been made the publisher's only moments ago.
	}
	channel, err := p.channel(name, order == nil)
	if err == nil && order != nil {
		return p.checkSigned(channel, "request", order)
	}
	return err
}
