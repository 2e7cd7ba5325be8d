package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/ingest"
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
		p.ReportOverdue(in)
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
	if p.reportRefused(ctx, in, err); errors.Is(err, ingest.ErrUnavailable) {
		p.passOnRefused(in)
	}
	if err != nil && in.Pinned && in.Stream.Snapshot().Err != nil && arriving.Err() == nil {
		_ = p.Playlists.Abort(ctx, &in.Header) // If this fails, the lease runs out.
	}
	return r, err
}

// process is a segment's whole path through the gateway, from its first frame or from its end.
func (p *Pipeline) process(ctx, arriving context.Context, a *arrival) (_ ingest.Result, refusal error) {
	in := a.request()
	freshCopy := p.Peers.Allows(health.TrustRegistry, in.Header.Channel)
	stopWatch := p.Peers.GapReports.Watch(a.request, p.ReportGap)
	defer func() {
		if errors.Is(refusal, ingest.ErrUnavailable) {
			p.ReportGap(ctx, a.request()) // No read may slip in between the watch and the report.
		}
		stopWatch()
	}()

	// Check it and plan its jobs, and then take its memory, funds and position (secure.go).
	t, err := p.accept(arriving, in)
	if err != nil {
		return ingest.Result{}, err
	}
	defer p.release(t)
	decided, err := p.secure(ctx, t, a)
	if err != nil {
		return ingest.Result{}, err
	}
	stopWatch()
	if p.ReportOverdue(in); decided != nil {
		if decided.Gap() {
			p.passOnCues(t.source, 0)
		}
		return p.alreadyDecided(t, decided), nil
	}
	t.restUnwanted()
	if err := p.takeOverParts(t); err != nil {
		return ingest.Result{}, err
	}

	// Start its jobs, pass the source on as it comes (follow.go), and wait for their outputs.
	finishParts := p.start(ctx, t)
	defer finishParts()
	defer t.early.Close()
	if err := p.follow(arriving, t, a); err != nil {
		return ingest.Result{}, err
	}
	t.funds.Release()
	p.awaitResult(t)
	finishParts()
	if t.times.Made = time.Now(); t.phase.is(handedBack) {
		return ingest.Result{}, errNoWorkers
	}

	// List them, or a gap (decide.go). Then say who pays (billing.go), and answer its sender (result.go).
	renditions := p.renditions(t)
	if !freshCopy && p.termsHaveTightened(t) {
		renditions = nil
	}
	if t.cutShort() && !in.Pinned {
		// Its publisher has gone to a gateway that can list all of it.
		renditions = nil
		pace.Sleep(ctx, time.Until(t.source.Ingested.Add(deadlines.Gap)))
	}
	entry, renditions, err := p.list(ctx, t, renditions)
	p.billDecided(t, &entry, err)
	if err == nil && entry.Gap() {
		p.passOnCues(t.source, t.claim.DueCues().LastMark)
	}
	if err != nil {
		return ingest.Result{}, err
	}
	return p.conclude(t, &entry, renditions), nil
}

// start gives the scheduler a segment that has its position. finishParts ends the commits of its parts, and may be called again.
func (p *Pipeline) start(ctx context.Context, t *transcoding) (finishParts func()) {
	request := t.Request
	request.Newcomer, request.MayBuy = p.count(t), t.mayBuy
	request.OnDemand = t.onDemand && !t.in.WantsRenditions
	request.Resent = (t.source != nil || t.inParts) && t.exposed()
	request.PreferredEngine = cmp.Or(t.claim.Committed().Input.Engines...)
	var parts *partWatcher
	if t.inParts {
		parts = p.newPartWatcher(t.Header)
		request.PartWatcher, t.parts.checked = parts, request.Resent
	}
	t.in.Memory.PaidFor()
	if t.source != nil {
		t.phase.set(bought)
	} else {
		t.phase.set(following)
	}
	t.billBy = p.Fleet.ChargeBy()
	t.work = p.Fleet.Start(request, t.outline, t.forFleet(), p.beginCopy(t), func() { p.recordDispute(t.Header) })
	t.funds.Issued()
	p.copySourceEarly(t)
	t.times.Leased = time.Now()
	if parts == nil {
		return func() {}
	}
	return p.commitParts(ctx, t, parts.events)
}

// termsHaveTightened reports whether a segment was planned with fewer checks or a higher rate cap than its channel has now.
// If the copy of the ledger was stale then, that change may have returned before the segment was sent.
func (p *Pipeline) termsHaveTightened(t *transcoding) bool {
	now := p.Registry.Channel(t.Header.Channel)
	return now != nil && now.Settings.GetCheckPercent() > t.channel.Settings.GetCheckPercent() || p.Registry.RateCap(t.Account) < t.RateCap
}
