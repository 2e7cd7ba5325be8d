package pipeline

import (
	"context"
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

var errUndecided = fmt.Errorf("%w: another gateway has taken the segment, and has yet to list it; send it again", ingest.ErrUnavailable)

// processOrRepeat is process, but a segment that was taken before gets its first answer, though its funds or its caps would refuse it now.
func (p *Pipeline) processOrRepeat(ctx, arriving context.Context, a *arrival) (ingest.Result, error) {
	r, refusal := p.process(ctx, arriving, a)
	in := a.request()
	if in.Pinned || !errors.Is(refusal, ingest.ErrNoFunds) && !errors.Is(refusal, ingest.ErrOverLimit) {
		return r, refusal
	}
	channel, ladder, now := p.Registry.Channel(in.Header.Channel), p.state(in.Header.Channel).ladder.Load(), in.Stream.Snapshot()
	if channel == nil || ladder == nil {
		return r, refusal
	}
	var digest proof.Hash
	if now.Trailer != nil {
		source, err := p.checkSource(channel, in, now, new(reading))
		if err != nil {
			return r, refusal
		}
		digest = source.Digest
	}
	switch earlier, err := p.Playlists.LookUp(ctx, &in.Header, digest); {
	case errors.Is(err, playlink.ErrUnavailable):
		return r, passing(err)
	case errors.Is(err, playview.ErrConflict) && now.Trailer == nil:
		return r, errWantsWhole
	case earlier.Entry != nil:
		return result(earlier.Entry, channel.With(ladder.ladder), nil), nil
	case earlier.Reopened:
		return r, errUndecided
	}
	return r, refusal
}
