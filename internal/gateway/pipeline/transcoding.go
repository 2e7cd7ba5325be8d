package pipeline

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/status"

	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// errWantsWhole says that a segment cannot be followed as it arrives, and should be tried again at its end.
var errWantsWhole = errors.New("the segment can be taken only whole")

// A transcoding is a segment while the scheduler has it.
type transcoding struct {
	fleet.Segment
	billing
	in      *ingest.Segment
	channel *registry.Channel
	state   *channelState
	room    room
	funds   *fleet.Funds
	claim   *playlink.Claim
	// reopened says that another gateway has held its position, and withdrawn that this one had no worker to make it.
	reopened, withdrawn bool
	times               status.Times
	// left says that its sender has turned to another gateway, and closed that its workers were sent a trailer of this one's own.
	left, closed atomic.Bool
	// bought says that its workers may have its sender's trailer, and that this gateway still means to list it.
	bought atomic.Bool
	// end is when it ended, or else when it should have by its header.
	end time.Time
	// input is what the workers have been given. source is nil until the trailer.
	input  segment.Prefix
	source *fleet.Source
	// delegated is in's, which the goroutine of its parts must not read.
	delegated bool
	parts     partState
	// partsObstacle is for the channel's health.
	partsObstacle string
	// firstMark is its publisher's signature on the first chunk, if any.
	firstMark *proof.Signed
	// earlierInput is that of the parts which an earlier pass committed, until this source has been held against it.
	earlierInput *playview.PartInput
}

// newTranscoding checks what has come of a segment, and works out its jobs.
func (p *Pipeline) newTranscoding(channel *registry.Channel, in *ingest.Segment, first segment.Snapshot) (t *transcoding, err error) {
	t = &transcoding{in: in, channel: channel, state: p.state(in.Header.Channel), end: gapreports.ExpectedEnd(in, first), input: first.Prefix, delegated: in.Delegated, firstMark: first.Mark}
	t.Disputed = func() { p.recordDispute(t) }
	header := &in.Header
	if first.Trailer == nil {
		err = p.checkHeader(channel, in)
	} else if t.source, err = p.checkSource(channel, in, first, new(reading)); err == nil {
		header, t.age = new(t.source.Source.Header()), ageOnArrival(first)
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
	t.partsObstacle = p.partsObstacle(t, first)
	t.InParts = t.partsObstacle == ""
	return t, nil
}

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

func (t *transcoding) sole() bool { return t.in.Sole != nil && t.in.Sole() }

// exposed reports whether another gateway may have had the trailer or a mark, so that outputs may have failed a check there.
func (t *transcoding) exposed() bool {
	return t.reopened && (t.channel.Settings.GetLowLatency() || !t.claim.Sole())
}

// mayBuy lets a closed source be checked though its position is given up.
func (t *transcoding) mayBuy() bool { return t.closed.Load() || t.claim.Sure() }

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
			if channel := t.Header.Channel; p.Peers.WhyUnfit(channel) != nil && p.Peers.CannotList(channel) != nil {
				abandoned = true
				t.bought.Store(false)
				p.Fleet.Abandon(&t.Segment)
			} else if !t.in.Pinned && p.Peers.PassingOn() {
				p.handBack(t)
			}
		}
	}
}

// handBack leaves a segment to a gateway that hears workers. This one's may yet hand in their results, which the fund then bears.
func (p *Pipeline) handBack(t *transcoding) {
	if !p.Fleet.HearsWorkers() && p.Fleet.Withdraw(&t.Segment) {
		t.withdrawn = true
		p.Fleet.Bill(&t.Segment, nil, refunded)
	}
}
