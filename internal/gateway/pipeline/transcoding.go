package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/status"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A sender that is silent for senderSilence loses its workers, and its segment starts again once it is whole. One that is merely slow keeps them.
// It is 3 s from when the next chunk was due, and time for one retransmission of what ends the silence.
const senderSilence = 3*time.Second + segment.LongestChunkMs*time.Millisecond + 400*time.Millisecond

// errWantsWhole says that a segment cannot be followed as it arrives, and should be tried again at its end.
var errWantsWhole = errors.New("the segment can be taken only whole")

// A transcoding is a segment while the scheduler has it.
type transcoding struct {
	fleet.Segment
	in      *ingest.Segment
	channel *registry.Channel
	state   *channelState
	room    room
	funds   *fleet.Funds
	claim   *playlink.Claim
	// reopened says that another gateway has held its position, and withdrawn that this one had no worker to give it to.
	reopened, withdrawn bool
	times               status.Times
	// end is when it ended, or else when it should have by its header.
	end time.Time
	// input is what the workers have been given. source is nil until the trailer.
	input  segment.Prefix
	source *fleet.Source
}

// newTranscoding checks what has come of a segment, and works out its jobs.
func (p *Pipeline) newTranscoding(channel *registry.Channel, in *ingest.Segment, first segment.Snapshot) (t *transcoding, err error) {
	t = &transcoding{in: in, channel: channel, state: p.state(in.Header.Channel), end: expectedEnd(in, first), input: first.Prefix}
	t.Disputed = func() { p.recordDispute(t) }
	header := &in.Header
	if first.Trailer == nil {
		err = p.checkHeader(channel, in)
	} else if t.source, err = p.checkSource(channel, in, first, new(reading)); err == nil {
		header = new(t.source.Source.Header())
	}
	if err != nil {
		return nil, err
	}
	if t.Outline, err = engine.Begin(p.Network.Engine, header, first.Data); err != nil {
		return nil, malformed(err)
	}
	t.Segment.Segment = scheduler.Segment{
		Header: header, Digest: proof.Digest(p.Network.Key, header), Width: t.Outline.Width, Height: t.Outline.Height,
		Ladder: channel.Ladder, Account: channel.Account, RateCap: p.Registry.RateCap(channel.Account),
		CheckPercent: channel.Settings.GetCheckPercent(), StandsAlone: len(channel.Renditions) > len(channel.Ladder),
	}
	// Rungs that are not worth making of this source are listed with a substitute.
	if needless := func(rung proof.Profile) bool { return t.madeAs(rung) != rung }; slices.ContainsFunc(t.Ladder, needless) {
		t.Ladder = slices.DeleteFunc(slices.Clone(t.Ladder), needless)
	}
	return t, nil
}

// expectedEnd is when a segment ended, or should if its sender keeps to real time.
func expectedEnd(in *ingest.Segment, now segment.Snapshot) time.Time {
	if now.Trailer != nil {
		return now.Trailer.Ingested
	}
	return cmp.Or(in.Began, time.Now().Add(-milliseconds(now.Ms))).Add(milliseconds(min(in.Header.NominalMs, proof.MaxDurationMs)))
}

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

func (t *transcoding) sole() bool { return t.in.Sole != nil && t.in.Sole() }

// exposed reports whether another gateway may have had the trailer, so that outputs may have failed a check there.
func (t *transcoding) exposed() bool { return t.reopened && !t.sole() }

// follow passes a source on to its workers as it comes, up to its trailer. If there is no good trailer, it closes the segment.
func (p *Pipeline) follow(ctx context.Context, t *transcoding) (err error) {
	defer func() {
		if err != nil {
			p.closeEarly(t)
		}
	}()
	silence := time.NewTimer(senderSilence)
	defer silence.Stop()
	heard, read := p.Awake(), &reading{outline: t.Outline}
	for t.source == nil {
		next := t.in.Stream.Snapshot()
		switch {
		case next.Err != nil:
			return next.Err
		case next.Trailer != nil:
			src, err := p.checkSource(t.channel, t.in, next, read)
			if err == nil {
				err = p.checkInput(t, src)
			}
			if err == nil {
				p.countSize(t, src)
				err = p.reserve(t, t.mostBytes(src))
			}
			if err == nil {
				// If the ledger is only slow, the books may still pay for some of its jobs.
				if short := t.funds.Cover(ctx, t.basis(src)); errors.Is(short, ingest.ErrNoFunds) {
					return short
				}
				t.claim.End(&src.Trailer, t.sole())
				if t.exposed() {
					p.Fleet.CheckAll(&t.Segment)
				}
				p.end(t, src, true)
			}
			return err
		case next.Ms > proof.MaxDurationMs:
			return fmt.Errorf("%w segment: it has gone on past %d ms", ingest.ErrMalformed, proof.MaxDurationMs)
		case len(next.Data) > len(t.input.Data):
			if err := t.Outline.Extend(next.Prefix); err != nil {
				return malformed(err)
			}
			if err := p.reserve(t, t.bytesSoFar(next.Prefix)); err != nil {
				return err
			}
			t.input = next.Prefix
			p.Fleet.Feed(&t.Segment, t.input)
			heard = p.Awake()
			read.hasher.Follow(next.Data)
		}
		left := min(senderSilence-(p.Awake()-heard), time.Until(t.end.Add(playlist.Deadline)))
		if left <= 0 {
			return errWantsWhole
		}
		silence.Reset(left)
		select {
		case <-next.Changed:
		case <-silence.C:
		case <-t.claim.Lost():
			return errWantsWhole
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (p *Pipeline) end(t *transcoding, src *fleet.Source, wanted bool) {
	t.input, t.source = src.Whole, src
	p.Fleet.End(&t.Segment, src, wanted)
}

// closeEarly ends a segment that will not be listed, with a statement of the gateway's own for what its
// workers have had. They sign for that, are sampled as usual, and are paid its price.
func (p *Pipeline) closeEarly(t *transcoding) {
	whole := t.input
	whole.Ms = max(whole.Ms, 1)
	src, err := p.signSource(t.Header, whole, segment.Trailer{Source: proof.Source{DurationMs: whole.Ms, Frames: whole.Frames}, Ingested: time.Now()}, new(reading))
	if err != nil {
		p.Fleet.Damaged(&t.Segment)
		return
	}
	p.end(t, src, false)
}

// awaitOutputs returns once the scheduler is done. It abandons the jobs if this gateway cannot list them while others could.
func (p *Pipeline) awaitOutputs(t *transcoding) (abandoned bool) {
	check := time.NewTicker(checkEvery)
	defer check.Stop()
	for lost := t.claim.Lost(); ; {
		select {
		case <-t.Done():
			return abandoned && len(t.Outputs) < len(t.Ladder)
		case <-lost:
			lost = nil
			p.Fleet.Abandon(&t.Segment)
		case <-check.C:
			if channel := t.Header.Channel; p.Peers.SentAway(channel) != nil && p.Peers.CannotList(channel) != nil {
				abandoned = true
				p.Fleet.Abandon(&t.Segment)
			} else if !t.in.Delegated && p.Peers.PassingOn() {
				// Workers that were given it may only be unheard, and would be paid beside another gateway's.
				t.withdrawn = t.withdrawn || p.Fleet.Withdraw(&t.Segment)
			}
		}
	}
}
