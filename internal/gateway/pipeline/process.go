package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// A gateway with no workers sends a publisher elsewhere for this long. After that it waits for one, or lists a gap.
	passOnFor = time.Second
	// retryEvery spaces the tries of a copy or a commit.
	retryEvery = 50 * time.Millisecond
)

var errNoWorkers = fmt.Errorf("%w: it has no workers", ingest.ErrUnavailable)

// process is a segment's whole path through the gateway, from its first frame or from its end.
func (p *Pipeline) process(ctx context.Context, s *submission, in *ingest.Segment) (ingest.Result, error) {
	t, err := p.accept(ctx, in)
	if err != nil {
		return ingest.Result{}, err
	}

	// Memory, funds and the position come before any work.
	if err := p.reserve(t, t.likelyBytes()); err != nil {
		return ingest.Result{}, err
	}
	defer p.release(t)
	release, err := p.Fleet.Fund(ctx, t.Account, t.Ladder, t.basis(t.source))
	if err != nil {
		return ingest.Result{}, err
	}
	t.claim = p.Playlists.Claim(ctx, t.Header, t.nominalEnd(), p.yields(in))
	defer t.claim.Close()
	opened, err := p.takePosition(ctx, t, in)
	if err == nil && opened.Entry == nil {
		// The sender may have left during the waits above. The position is this gateway's to yield all the same.
		if s.open(); in.Stream.Snapshot().Err == nil {
			p.count(t)
			in.Memory.PaidFor()
			t.MayBuy, t.reopened, t.Resent = t.claim.Sure, opened.Reopened, opened.Reopened && t.source != nil && !sole(in)
			p.Fleet.Start(&t.Segment, t.input, t.source)
		} else {
			err = in.Stream.Snapshot().Err
		}
	}
	if release(); err != nil {
		return ingest.Result{}, p.explain(ctx, t.Header.Channel, err)
	} else if opened.Entry != nil {
		return result(opened.Entry, t.channel, nil), nil
	}
	t.times.Leased = time.Now()
	if in.Overdue > 0 {
		// If this fails, the deadline of this position settles them.
		go p.Playlists.Skip(ctx, t.Header.Channel, t.Header.Broadcast, in.Overdue) //nolint:errcheck // See above.
	}

	if err := p.follow(s.arriving, t, in); err != nil {
		return ingest.Result{}, err
	}
	abandoned := p.awaitOutputs(t)
	t.times.Made = time.Now()
	s.transcoded = true
	renditions := p.renditions(t)
	if abandoned && !in.Delegated {
		// Its publisher has gone to a gateway that can list all of it.
		renditions = nil
		pace.Sleep(ctx, time.Until(t.source.Ingested.Add(playlist.Deadline)))
	}

	entry, renditions, err := p.list(ctx, t, in.Delegated, t.reopened && !sole(in), renditions)
	if err != nil {
		return ingest.Result{}, err
	}
	r := p.conclude(t, &entry, renditions, abandoned)
	if r.Partial && !in.Delegated && (t.Cut > 0 || p.Fleet.LineTrouble() != "") {
		r.Elsewhere = p.Peers.Advise()
	}
	return r, nil
}

// accept checks a segment and its channel, and plans its jobs.
func (p *Pipeline) accept(ctx context.Context, in *ingest.Segment) (*transcoding, error) {
	first := in.Stream.Snapshot()
	if err := cmp.Or(first.Err, p.refuse(in, first.Trailer)); err != nil {
		return nil, err
	}
	channel, err := p.channel(in.Header.Channel, in.Delegated)
	if err != nil {
		return nil, err
	}
	channel, view, err := p.asBroadcast(ctx, &in.Header, channel)
	if err != nil {
		return nil, err
	}
	t, err := p.newTranscoding(channel, in, first)
	if err != nil {
		return nil, err
	}
	t.planJobs()
	if err := p.checkInput(t, t.source); err != nil {
		return nil, err
	}
	refusal, err := p.seat(ctx, channel, view)
	if err == nil && refusal == nil {
		refusal = p.Admission.Weigh(time.Now(), in.Header.Channel, t.cost())
	}
	return t, cmp.Or(err, p.refuseChannel(in.Header.Channel, refusal, in.Delegated))
}

// explain words a refusal of the playlist group, which hears of a suspension before this gateway does.
func (p *Pipeline) explain(ctx context.Context, channel string, err error) error {
	if errors.Is(err, playlist.ErrFenced) {
		if p.Registry.Refresh(ctx); p.Registry.Suspended(channel) {
			return errSuspended
		}
	}
	return passing(err)
}

func (t *transcoding) endClaim(src *fleet.Source, in *ingest.Segment) {
	t.claim.EndsIn(uploads(src).Last)
	t.claim.End(&src.Source, src.Ingested, sole(in))
}

func sole(in *ingest.Segment) bool { return in.Sole != nil && in.Sole() }

// refuse says why this gateway should not begin a segment now. The trailer is nil unless the segment has ended.
func (p *Pipeline) refuse(in *ingest.Segment, trailer *segment.Trailer) error {
	var age time.Duration
	if trailer != nil {
		age = time.Since(trailer.Ingested)
	}
	// A publisher can go elsewhere, but an encoder's last segments cannot.
	if p.Peers.Draining() && !in.Delegated {
		return errDraining
	}
	if (!p.Fleet.HasWorkers() || p.Peers.PassingOn()) && !in.Delegated && age < passOnFor {
		return errNoWorkers
	}
	// A segment that is overdue buys nothing, and opening it makes its gap.
	if err := p.Peers.CannotStart(in.Header.Channel); err != nil && age < playlist.Deadline {
		return err
	}
	return nil
}

// takePosition opens the position of a whole source, and leases that of one that is arriving.
// A lease waits for any other gateway that has the position, but no longer than the segment takes to end.
func (p *Pipeline) takePosition(ctx context.Context, t *transcoding, in *ingest.Segment) (playlink.Opened, error) {
	if t.source != nil {
		t.endClaim(t.source, in)
		return t.claim.Take(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(checkEvery, func() {
		_, _ = in.Await(ctx) // Whatever ends the stream ends the wait.
		cancel()
	}).Stop()
	leased, err := t.claim.Take(ctx)
	if leased.Entry != nil || errors.Is(ctx.Err(), context.Canceled) && err != nil {
		return leased, errWantsWhole
	}
	return leased, err
}
