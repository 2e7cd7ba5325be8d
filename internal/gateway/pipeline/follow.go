package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// A worker can sign nothing before it has a trailer. So until then a segment's tickets can still be made void, and
// a trailer is passed on only by a gateway that is sure of the position. See journal/bugs/payments/bought-twice-after-a-pause.md.

const (
	// A sender that is silent for senderSilence loses its workers, and its segment starts again once it is whole. One that is merely slow keeps them.
	// It is 3 s from when the next chunk was due, and time for one retransmission of what ends the silence.
	senderSilence = 3*time.Second + segment.LongestChunkMs*time.Millisecond + 400*time.Millisecond
	// A sender that has turned to another gateway, and sent this one nothing for senderGone since, is cut off from it.
	senderGone = time.Second
	// A gateway that lives but cannot list keeps a segment whose workers have it this long. That leaves another the time to make and check it.
	keptFor = deadlines.Gap - 2500*time.Millisecond
	// While nothing comes, a gateway looks this often whether the segment has gone elsewhere.
	lookEvery = 2 * segment.LongestChunkMs * time.Millisecond
)

var errUnsure = fmt.Errorf("%w: its position could not be confirmed, or the gateway could not have listed it", errWantsWhole)

// follow passes a source on to its workers as it comes, up to its trailer. If there is no good trailer, it gives the segment up.
func (p *Pipeline) follow(ctx context.Context, t *transcoding, a *arrival) (err error) {
	if t.source != nil {
		return nil
	}
	a.setFollowing(true)
	defer func() {
		if a.setFollowing(false); err != nil {
			p.giveUp(t, err)
		}
	}()
	silence := time.NewTimer(lookEvery)
	defer silence.Stop()
	heard, read := p.Awake(), &reading{outline: t.outline}
	caughtUp := true // It is false while a sender that has come back repeats what the workers have had.
	for {
		if in := a.request(); in != t.in {
			t.in, caughtUp, heard = in, false, p.Awake()
		}
		next := t.in.Stream.Snapshot()
		if !caughtUp {
			if caughtUp, err = catchUp(next, t.input); err != nil {
				return err
			}
		}
		switch {
		case broke(t.in, next): // Its sender may come back.
		case next.Err != nil:
			return next.Err
		case !caughtUp:
		case next.Trailer != nil:
			return p.passTrailer(ctx, t, next, read)
		case next.Ms > proof.MaxDurationMs:
			return fmt.Errorf("%w segment: it has gone on past %d ms", ingest.ErrMalformed, proof.MaxDurationMs)
		case len(next.Data) > len(t.input.Data):
			if err := p.passChunk(t, next, read); err != nil {
				return err
			}
			heard = p.Awake()
			read.hasher.Follow(next.Data)
		}
		left := min(senderSilence-(p.Awake()-heard), time.Until(t.expectedEnd.Add(deadlines.Gap)))
		if left <= 0 {
			return errWantsWhole
		}
		silence.Reset(min(left, lookEvery))
		if err := p.awaitMore(ctx, t, a, next, silence.C); err != nil {
			return err
		}
	}
}

// awaitMore returns nil when it is time to look at the source again, or else why it should be followed no longer.
func (p *Pipeline) awaitMore(ctx context.Context, t *transcoding, a *arrival, last segment.Snapshot, silence <-chan time.Time) error {
	select {
	case <-last.Changed:
	case <-a.resumed:
	case <-silence:
		if !t.left.Load() {
			t.claim.Sure() // This finds out whether the position is lost.
		} else if p.owesNothing(t) {
			return errWantsWhole
		}
	case <-t.claim.Lost():
		return errWantsWhole
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// passChunk checks what is new of a source, and gives it to the workers.
func (p *Pipeline) passChunk(t *transcoding, next segment.Snapshot, read *reading) error {
	if err := t.outline.Extend(next.Prefix); err != nil {
		return malformed(err)
	}
	if err := p.reserve(t, t.bytesSoFar(next.Prefix)); err != nil {
		return err
	}
	if err := t.checkBeginning(next.Data, false); err != nil {
		return err
	}
	if err := p.markParts(t, next, &read.hasher); err != nil {
		return err
	}
	t.input = next.Prefix
	p.Fleet.Feed(t.work, t.forFleet())
	p.copySourceEarly(t)
	return nil
}

// passTrailer checks a segment's end, and gives it to the workers once no other gateway can have the position.
func (p *Pipeline) passTrailer(ctx context.Context, t *transcoding, end segment.Snapshot, read *reading) error {
	t.age = ageOnArrival(end)
	src, err := p.checkSource(t.channel, t.in, end, read)
	if err == nil {
		err = cmp.Or(t.checkBeginning(end.Data, true), p.checkInput(t, src))
	}
	if err == nil {
		p.countSize(t, src)
		err = p.reserve(t, t.mostBytes(src))
	}
	if err != nil {
		return err
	}
	// If the ledger is only slow, the books may still pay for some of its jobs.
	if err := t.funds.Cover(ctx, t.basis(src)); errors.Is(err, ingest.ErrNoFunds) {
		return err
	}
	t.claim.End(&src.Trailer, t.sole())
	if !p.awaitListable(ctx, t, src.Ingested.Add(deadlines.Gap-shortestCheck)) {
		return errUnsure
	}
	t.times.Confirmed = time.Now()
	if t.exposed() {
		p.Fleet.CheckAll(t.work)
	}
	p.endParts(t, src.Expect)
	p.end(t, src, bought)
	p.Fleet.Feed(t.work, t.forFleet())
	return nil
}

// awaitListable reports whether, by a deadline, the position is sure and all that a listing needs answers.
func (p *Pipeline) awaitListable(ctx context.Context, t *transcoding, deadline time.Time) bool {
	for t.claim.AwaitSure(ctx, deadline) {
		if p.Peers.Allows(health.Buy, t.Header.Channel) {
			return true
		} else if time.Now().After(deadline) || !pace.Sleep(ctx, retryEvery) {
			break
		}
	}
	return false
}

// end takes a trailer, just before the workers are sent it.
func (p *Pipeline) end(t *transcoding, src *fleet.Source, next phase) {
	t.input, t.source, t.billBy = src.Whole, src, p.Fleet.ChargeBy()
	t.phase.set(next)
}

// giveUp ends a segment that will not be listed from here.
func (p *Pipeline) giveUp(t *transcoding, cause error) {
	if errors.Is(cause, errUnsure) && t.lost() && len(t.claim.Committed().Parts) > 0 {
		cause = errWantsWhole // Or a sender that ended its broadcast just before each trailer would have its parts for nothing.
	}
	if errors.Is(cause, errUnsure) && !t.left.Load() || p.owesNothing(t) {
		p.Fleet.Abandon(t.work)
	} else {
		p.closeEarly(t)
		p.billUnfinished(t, cause)
	}
}

// owesNothing reports whether the position was lost by the network's fault, or the segment has been paid for at another gateway.
// Otherwise a sender pays for as much as came.
func (p *Pipeline) owesNothing(t *transcoding) bool {
	if t.left.Load() {
		return t.claim.Lapsed() || p.paidElsewhere(t)
	}
	return t.claim.Lapsed() && !t.claim.AwaitSure(context.Background(), time.Now().Add(checkEvery))
}

// paidElsewhere reports whether a segment that its sender took away has been listed, with at least as much as came here.
// Only its first gateway asks, or a sender could go round them all, and have each one's workers for nothing.
func (p *Pipeline) paidElsewhere(t *transcoding) bool {
	if t.reopened {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), checkEvery)
	defer cancel()
	view, err := p.Playlists.Read(ctx, t.Header.Channel, nil)
	if err != nil {
		return false
	}
	entry := t.entryIn(view)
	return entry != nil && !entry.Gap() && entry.DurationMs >= t.input.Ms
}

// closeEarly sends the workers a statement of the gateway's own for what they have had. They sign for that, are sampled as usual, and are paid its price.
func (p *Pipeline) closeEarly(t *transcoding) {
	whole := t.input
	whole.Ms = max(whole.Ms, 1)
	src, err := p.signSource(t.Header, whole, segment.Trailer{Source: proof.Source{DurationMs: whole.Ms, Frames: whole.Frames}, Ingested: time.Now()}, new(reading))
	if err != nil {
		t.phase.set(closed)
		p.Fleet.Damaged(t.work)
		return
	}
	p.end(t, src, closed)
	p.Fleet.CloseEarly(t.work, t.forFleet())
}

// yields answers for a position that another gateway waits for. One that is only slow keeps it: the other would buy the segment again.
func (p *Pipeline) yields(t *transcoding, a *arrival) func() error {
	seenBytes, seenAt := -1, time.Duration(0)
	return func() error {
		in := a.request()
		now := in.Stream.Snapshot()
		if len(now.Data) != seenBytes {
			seenBytes, seenAt = len(now.Data), p.Awake()
		}
		// Bytes that still trickle in, long after the segment's end, are on a path that the sender has found too slow.
		if now.Err != nil || now.Trailer == nil && max(p.Awake()-seenAt, time.Since(t.expectedEnd)) > senderGone+p.Grace() {
			t.left.Store(true)
			return errors.New("its sender has turned to that gateway")
		} else if t.phase.is(bought) && now.Trailer != nil && time.Since(now.Trailer.Ingested) < keptFor {
			return nil // Its outage may end in time.
		}
		return p.letGo(in)
	}
}
