package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

// This file has what those who hold RTMP and SRT encoders ask of a gateway, beside taking segments.

var (
	errAborted = errors.New("the encoder's stream broke off in the middle of the segment")
	errNotCalm = fmt.Errorf("%w: it is not yet ready to take a channel from another", ingest.ErrUnavailable)
)

// Recheck implements gatelink.Gateway.
func (p *Pipeline) Recheck(ctx context.Context, encoder ingest.Request) error {
	channel, err := p.Authorize(ctx, encoder)
	switch {
	case err != nil:
		return err
	case channel != encoder.Channel:
		return fmt.Errorf("%w: the stream key is not for channel %q", ingest.ErrUnauthorized, encoder.Channel)
	case p.Registry.Ends(channel) > encoder.Ends:
		return ingest.ErrEndedByOrder
	}
	return nil
}

// Abort implements gatelink.Gateway.
func (p *Pipeline) Abort(ctx context.Context, h *proof.Header) error {
	if found, ok := p.submissions.Load(submissionKey{h.Channel, h.Broadcast, h.Position, true}); ok {
		s := found.(*submission)
		s.supersede(errAborted)
		select {
		case <-s.done: // It settles with its workers while it still has the position.
		case <-ctx.Done():
		}
	}
	return passing(p.Playlists.Abort(ctx, h))
}

// Welcome implements httppush.Gateway.
func (p *Pipeline) Welcome(ctx context.Context, channel string) error {
	if !p.Peers.Allows(health.Welcome, channel) || p.Admission.Headroom() <= 0 {
		return errNotCalm
	}
	defer p.Registry.Want(channel)()
	if !p.Registry.Knows(channel) {
		p.Registry.Refresh(ctx)
	}
	c, err := p.channel(channel, false)
	if err != nil {
		return err
	}
	refusal, err := p.reserveAdmissionSlot(ctx, c, nil)
	return cmp.Or(err, p.refuseStart(channel, refusal))
}
