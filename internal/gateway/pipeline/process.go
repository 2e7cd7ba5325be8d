package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// A gateway with no workers sends a publisher elsewhere for this long. After that it waits for one, or lists a gap.
	passOnFor = time.Second
	// retryEvery spaces the tries of a copy or a commit.
	retryEvery = 50 * time.Millisecond
)

var errNoWorkers = fmt.Errorf("%w: it has no workers", ingest.ErrUnavailable)

// run processes a segment, and once more at its end if it could not be followed. arriving ends the wait for that end.
func (p *Pipeline) run(ctx, arriving context.Context, a *arrival) (ingest.Result, error) {
	if in := a.request(); !in.Pinned {
		p.reportOverdue(in)
	}
	r, err := p.processOrRepeat(ctx, arriving, a)
	in := a.request()
	if errors.Is(err, errWantsWhole) {
		in.Opened()
		if _, err = in.Await(arriving); err == nil {
			r, err = p.processOrRepeat(ctx, arriving, a)
		} else {
			err = fmt.Errorf("%w: the segment's end did not come: %w", ingest.ErrUnavailable, err)
		}
	}
	if errors.Is(err, ingest.ErrUnavailable) {
		p.ReportGap(ctx, in)
	}
	if err != nil && in.Pinned && in.Stream.Snapshot().Err != nil && arriving.Err() == nil {
		_ = p.Playlists.Abort(ctx, &in.Header) // If this fails, the lease runs out.
	}
	return r, err
}

// process is a segment's whole path through the gateway, from its first frame or from its end.
func (p *Pipeline) process(ctx, arriving context.Context, a *arrival) (ingest.Result, error) {
	in, freshCopy := a.request(), p.Registry.Fresh()
	stopWatch := p.Peers.GapReports.Watch(a.request, p.ReportGap)
	defer stopWatch()
	t, err := p.accept(arriving, in)
	if err != nil {
		return ingest.Result{}, err
	}

	// Memory, funds and the position come before any work.
	if err := p.reserve(t, t.likelyBytes()); err != nil {
		return ingest.Result{}, err
	}
	defer p.release(t)
	if t.funds, err = p.Fleet.Fund(ctx, t.Account, t.Ladder, t.basis(t.source), t.source == nil); err != nil {
		return ingest.Result{}, err
	}
	defer t.funds.Release()
	t.claim = p.Playlists.Claim(ctx, t.Header, t.end, p.yields(t, a))
	t.claim.Upload = in.UploadPart
	defer t.claim.Close()
	opened, err := p.takePosition(ctx, t)
	if err != nil {
		return ingest.Result{}, p.explain(ctx, t.Header.Channel, err)
	}
	stopWatch()
	if p.reportOverdue(in); opened.Entry != nil {
		return p.alreadyDecided(t, opened.Entry), nil
	}
	if err := p.takeOverParts(t); err != nil {
		return ingest.Result{}, err
	}
	p.count(t)
	in.Memory.PaidFor()
	t.MayBuy, t.reopened = t.mayBuy, opened.Reopened
	t.Resent = (t.source != nil || t.InParts) && t.exposed()
	t.bought.Store(t.source != nil)
	t.billBy = p.Fleet.ChargeBy()
	finishParts := p.followParts(ctx, t)
	defer finishParts()
	p.Fleet.Start(&t.Segment, t.input, t.source)
	t.funds.Issued()
	t.times.Leased = time.Now()

	if err := p.follow(arriving, t, a); err != nil {
		return ingest.Result{}, err
	}
	t.funds.Release()
	abandoned := p.awaitOutputs(t)
	finishParts()
	if t.times.Made = time.Now(); t.withdrawn {
		return ingest.Result{}, errNoWorkers
	}
	renditions := p.renditions(t)
	if !freshCopy && p.termsHaveTightened(t) {
		renditions = nil
	}
	if abandoned && !in.Pinned {
		// Its publisher has gone to a gateway that can list all of it.
		renditions = nil
		pace.Sleep(ctx, time.Until(t.source.Ingested.Add(deadlines.Gap)))
	}

	entry, renditions, err := p.list(ctx, t, renditions)
	p.billDecided(t, &entry, err, abandoned)
	if err != nil {
		return ingest.Result{}, err
	}
	return p.conclude(t, &entry, renditions, abandoned), nil
}

// termsHaveTightened reports whether a segment was planned with fewer checks or a higher rate cap than its channel has now.
// If the copy of the ledger was stale then, that change may have returned before the segment was sent.
func (p *Pipeline) termsHaveTightened(t *transcoding) bool {
	now := p.Registry.Channel(t.Header.Channel)
	return now != nil && now.Settings.GetCheckPercent() > t.channel.Settings.GetCheckPercent() || p.Registry.RateCap(t.Account) < t.RateCap
}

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
		err = errUnsigned(in.Header.Channel)
	}
	if err != nil {
		return nil, err
	}
	t, err := p.newTranscoding(channel, in, first)
	if err != nil {
		return nil, err
	}
	if t.source == nil {
		err = malformed(t.Outline.Extend(first.Prefix))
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
