package pipeline

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file finds out what became of a position, for a bill that depends on it. See journal/bugs/payments/slow-ledger-makes-listings-free.md.

// billLater calls bill on a goroutine of its own. Its context ends only once the ledger would take no charge, or when the gateway stops.
func (p *Pipeline) billLater(t *transcoding, bill func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	p.openTasks.Add(1)
	go func() {
		defer p.openTasks.Add(-1)
		defer cancel()
		bill(ctx)
	}()
	go func() {
		defer cancel()
		for pace.Sleep(ctx, checkEvery) && p.Fleet.Round() < t.billBy && !p.Peers.Draining() {
			continue
		}
	}()
}

// awaitOutcome returns the zero value unless the position has shown by the end of ctx.
// The playlist tells, unless the entry has left it, or an outage came between and may be about to take it away. Then only the group can.
func (p *Pipeline) awaitOutcome(ctx context.Context, t *transcoding) playlink.Outcome {
	view, interrupted := p.readPast(ctx, t.Header)
	if entry := t.entryIn(view); view == nil || entry != nil && !interrupted {
		return playlink.Outcome{Entry: entry}
	}
	for again := true; again; again = pace.Sleep(ctx, askGroupEvery) {
		switch outcome, err := t.claim.Outcome(ctx); {
		case err == nil && !outcome.Waiting:
			return outcome
		case err != nil && !errors.Is(err, playlink.ErrUnavailable):
			return playlink.Outcome{}
		}
	}
	return playlink.Outcome{}
}

// askGroupEvery is long, since each question is a command in the log of a ledger that has just been in trouble.
const askGroupEvery = 2 * time.Second

// readPast returns a playlist that has reached a position or has ended, and whether an earlier read failed. It returns nil once ctx ends, or the channel is gone.
// A read has no time limit of its own: the next would go to the back of a busy ledger's queue, and fare no better.
func (p *Pipeline) readPast(ctx context.Context, h *proof.Header) (_ *playview.View, interrupted bool) {
	for again := true; again; again = pace.Sleep(ctx, checkEvery) {
		switch view, err := p.Playlists.Read(ctx, h.Channel, &h.Position); {
		case errors.Is(err, playview.ErrUnknownChannel):
			return nil, interrupted
		case err != nil:
			interrupted = true
		case view.Next() > h.Position || view.Ended && view.Broadcast >= h.Broadcast:
			return view, interrupted
		}
	}
	return nil, interrupted
}

// entryIn returns nil if there is no playlist, or if it does not show the segment's position.
func (t *transcoding) entryIn(view *playview.View) *playview.Entry {
	if position := t.Header.Position; view != nil && position >= view.First && position < view.Next() {
		return &view.Entries[position-view.First]
	}
	return nil
}
