package pipeline

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file has what comes before any work on a segment.

// accept checks a segment and its channel, and plans its jobs.
func (p *Pipeline) accept(ctx context.Context, in *ingest.Segment) (*transcoding, error) {
	first, err := p.awaitTurn(ctx, in)
	if err != nil {
		return nil, err
	}
	channel, err := p.channel(in.Header.Channel, in.Delegated)
	if err != nil {
		return nil, err
	}
	channel, view, err := p.asBroadcast(ctx, &in.Header, channel)
	if errors.Is(err, playview.ErrFenced) && !p.genuine(in, first) {
		err = errUnsigned("segment", in.Header.Channel)
	}
	if err != nil {
		return nil, err
	}
	t, err := p.newTranscoding(channel, in, first)
	if err != nil {
		return nil, err
	}
	if t.cameWhole = t.source != nil; !t.cameWhole {
		err = malformed(t.outline.Extend(first.Prefix))
	}
	if err := cmp.Or(err, p.checkInput(t, t.source)); err != nil {
		return nil, err
	}
	if err := p.approveReopening(ctx, in, channel.Account); err != nil {
		return nil, err
	}
	refusal, err := p.reserveAdmissionSlot(ctx, channel, view)
	if err == nil && refusal == nil {
		refusal = p.Admission.Weigh(time.Now(), in.Header.Channel, t.cost())
	}
	return t, cmp.Or(err, p.refuseChannel(in.Header.Channel, refusal, in.Pinned))
}

// secure takes a segment's memory, funds and position, in that order. It returns the position's entry if that is already decided.
// Call release, whatever it returns.
func (p *Pipeline) secure(ctx context.Context, t *transcoding, a *arrival) (*playview.Entry, error) {
	if err := p.reserve(t, t.likelyBytes()); err != nil {
		return nil, err
	}
	funds, err := p.Fleet.Fund(ctx, t.Account, t.Ladder, t.basis(t.source), t.source == nil)
	if err != nil {
		return nil, err
	}
	t.funds, t.claim = funds, p.Playlists.Claim(ctx, t.Header, t.expectedEnd, p.yields(t, a))
	t.claim.Upload, t.claim.Priority = t.in.UploadPart, t.Priority
	opened, err := p.takePosition(ctx, t)
	if opened.SinceMs > 0 || errors.Is(err, playview.ErrLedgerFull) {
		p.Admission.Date(t.Header.Channel, opened.SinceMs)
	}
	if errors.Is(err, playview.ErrLedgerFull) {
		return nil, p.refuseChannel(t.Header.Channel, &admission.Refusal{Short: admission.Ledger, Established: opened.SinceMs > 0}, t.in.Pinned)
	} else if err != nil {
		return nil, p.explain(ctx, t.Header.Channel, err)
	}
	t.reopened = opened.Reopened
	return opened.Entry, nil
}

func (p *Pipeline) release(t *transcoding) {
	if t.claim != nil {
		t.claim.Close()
		t.funds.Release()
	}
	p.releaseRoom(t)
}

// explain words a refusal of the playlist group, which hears of a suspension before this gateway does.
func (p *Pipeline) explain(ctx context.Context, channel string, err error) error {
	if errors.Is(err, playview.ErrFenced) {
		if p.Registry.Refresh(ctx); p.Registry.Suspended(channel) {
			return errSuspended
		}
	}
	return passing(err)
}

// takePosition opens the position of a whole source, and leases that of one that is arriving.
// A lease waits for any other gateway that has the position, but no longer than the segment takes to end.
func (p *Pipeline) takePosition(ctx context.Context, t *transcoding) (playlink.Opened, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if t.source != nil {
		t.claim.End(&t.source.Trailer, t.sole())
	} else {
		defer time.AfterFunc(checkEvery, func() {
			_, _ = t.in.Await(ctx) // Whatever ends the stream ends the wait.
			cancel()
		}).Stop()
	}
	opened, err := t.claim.Take(ctx)
	if t.source == nil && opened.Entry != nil || errors.Is(err, context.Canceled) {
		return opened, errWantsWhole
	} else if err == nil && opened.Entry == nil {
		t.in.Opened()
	}
	return opened, cmp.Or(err, t.in.Stream.Snapshot().Err) // The sender may have left during the wait.
}
