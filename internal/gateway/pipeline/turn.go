package pipeline

import (
	"context"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file holds a segment through an outage, and until its turn in the backlog.

// awaitTurn says why this gateway should not begin a segment, or waits until it should.
func (p *Pipeline) awaitTurn(ctx context.Context, in *ingest.Segment) (segment.Snapshot, error) {
	if !in.Pinned {
		if err := p.Peers.ReferIfAvoided(ctx, &in.Header, in.Stream.Snapshot().Trailer != nil); err != nil {
			return segment.Snapshot{}, err
		}
	}
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	for gapReported := false; ; {
		first := in.Stream.Snapshot()
		end := gapreports.ExpectedEnd(in, first)
		switch {
		case first.Err != nil:
			return first, first.Err
		case in.Pinned, in.Local && p.Peers.Draining(): // These may have nowhere else to go.
		case p.Peers.Draining():
			return first, p.Peers.Refer(in.Header.Channel, errDraining)
		case (!p.Fleet.HasWorkers() || !p.Peers.Allows(health.KeepSegments, in.Header.Channel)) && (first.Trailer == nil || time.Since(end) < passOnFor):
			return first, errNoWorkers
		}
		wait, err := p.Peers.Turn(in.Header.Channel, end)
		if wait <= 0 {
			return first, err
		}
		// A segment that is whole by its turn has no parts.
		if first.Trailer == nil && p.LowLatency(in.Header.Channel) {
			if wait = min(wait, checkEvery); p.mayPassBacklog(in.Header.Channel) {
				return first, nil
			}
		}
		if !gapReported && in.Pinned && !p.Playlists.Down(in.Header.Channel) {
			p.ReportGap(ctx, in) // Nobody could send it again if this gateway died. Any other is reported only if it is still waiting near its deadline.
			gapReported = true
		}
		if !pace.Sleep(ctx, wait) {
			return first, fmt.Errorf("%w: %w", ingest.ErrUnavailable, context.Cause(ctx))
		}
	}
}

// mayPassBacklog reports whether the outage is over, and what is spare would carry all that wait. Passing them then costs them no listing.
func (p *Pipeline) mayPassBacklog(channel string) bool {
	return p.Peers.Allows(health.Buy, channel) && int64(p.Admission.Headroom()) >= p.waiting.Load()
}
