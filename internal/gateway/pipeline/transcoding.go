package pipeline

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/status"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
)

// errWantsWhole says that a segment cannot be followed as it arrives, and should be tried again at its end.
var errWantsWhole = errors.New("the segment can be taken only whole")

// A transcoding is one pass of a segment through process. It belongs to that goroutine, but for the fields that say otherwise.
type transcoding struct {
	*plan
	state *channelState
	// phase is for any goroutine.
	phase atomicPhase

	intake
	holdings
	// work is nil until start, and result is the last that the scheduler has given.
	work   *fleet.Segment
	result scheduler.Result
	// early is nil unless start has begun its second copy.
	early *segmentstore.EarlyCopy
	// cues are those of the last renditions that were made ready to list.
	cues sealedCues

	parts partState
	billing
	times status.Times
}

// A phase says what a transcoding's workers have, and what its gateway means to do with their outputs.
// It is zero until start, and then goes from following to bought. A source that came whole is bought at once.
type phase uint32

const (
	// While it is following, workers have the source so far. They can sign for no whole rendition, and their tickets can still be made void.
	following phase = iota + 1
	// closed ends following if no good trailer comes. Workers get one of the gateway's own, and are paid. Nothing is listed.
	closed
	// Once it is bought, workers may have its sender's trailer, and the gateway means to list it.
	bought
	// abandoned ends bought if this gateway cannot list while others could.
	abandoned
	// handedBack ends bought if this gateway hears no worker while others do.
	handedBack
)

type atomicPhase struct{ value atomic.Uint32 }

func (a *atomicPhase) is(ph phase) bool { return phase(a.value.Load()) == ph }

func (a *atomicPhase) set(ph phase) { a.value.Store(uint32(ph)) }

// An intake is what has come of a segment.
type intake struct {
	// in is the request that now brings it.
	in *ingest.Segment
	// input is what has been checked, and so what the workers have. source is nil until the trailer.
	input  segment.Prefix
	source *fleet.Source
	// cameWhole says that it had its trailer from the start.
	cameWhole bool
	// inParts says that workers are asked for parts, and marked has those that input finishes.
	inParts bool
	marked  []*scheduler.Part
	// earlierInput is that of the parts which an earlier pass committed, until this source has been held against it.
	earlierInput *playview.PartInput
	// left says that its sender has turned to another gateway. It is for any goroutine.
	left atomic.Bool
}

func (i *intake) forFleet() fleet.Input {
	return fleet.Input{Prefix: i.input, Parts: i.marked, Source: i.source}
}

// holdings are what secure takes for a segment, and release gives back.
type holdings struct {
	room  room
	funds *fleet.Funds
	claim *playlink.Claim
	// reopened says that another gateway has held its position.
	reopened bool
}

// newTranscoding checks what has come of a segment, and plans its jobs.
func (p *Pipeline) newTranscoding(channel *registry.Channel, in *ingest.Segment, first segment.Snapshot) (t *transcoding, err error) {
	t = &transcoding{state: p.state(in.Header.Channel), intake: intake{in: in, input: first.Prefix}}
	header := &in.Header
	if first.Trailer == nil {
		err = p.checkHeader(channel, in)
	} else if t.source, err = p.checkSource(channel, in, first, new(reading)); err == nil {
		header, t.age = new(t.source.Source.Header()), ageOnArrival(first)
	}
	if err != nil {
		return nil, err
	}
	if t.plan, err = p.newPlan(channel, header, in, first); err != nil {
		return nil, err
	}
	t.inParts = t.partsObstacle == ""
	return t, nil
}

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

func (t *transcoding) sole() bool { return t.in.Sole != nil && t.in.Sole() }

// exposed reports whether another gateway may have had the trailer or a mark, so that outputs may have failed a check there.
func (t *transcoding) exposed() bool {
	return t.reopened && (t.channel.Settings.GetLowLatency() || !t.claim.Sole())
}

// mayBuy lets a closed source be checked though its position is given up.
func (t *transcoding) mayBuy() bool { return t.phase.is(closed) || t.claim.Sure() }

func (t *transcoding) isComplete() bool { return len(t.result.Outputs) == len(t.Ladder) }

// cutShort reports whether its jobs were abandoned before all of them had an output.
func (t *transcoding) cutShort() bool { return t.phase.is(abandoned) && !t.isComplete() }

// awaitResult returns once the scheduler is done. It ends the jobs early if the segment is better left to another gateway.
func (p *Pipeline) awaitResult(t *transcoding) {
	check := time.NewTicker(checkEvery)
	defer check.Stop()
	for lost := t.claim.Lost(); ; {
		select {
		case t.result = <-t.work.Done():
			return
		case <-lost:
			lost = nil
			p.Fleet.Abandon(t.work)
		case <-check.C:
			switch channel := t.Header.Channel; {
			case t.phase.is(handedBack):
			case p.Peers.Refusal(health.Admit, channel) != nil && p.Peers.Refusal(health.List, channel) != nil:
				t.phase.set(abandoned)
				p.Fleet.Abandon(t.work)
			case !t.in.Pinned && !p.Peers.Allows(health.KeepSegments, channel):
				p.handBack(t)
			}
		}
	}
}

// handBack leaves a segment to a gateway that hears workers. This one's may yet hand in their results, which the fund then bears.
func (p *Pipeline) handBack(t *transcoding) {
	if !p.Fleet.HearsWorkers() && p.Fleet.Withdraw(t.work) {
		t.phase.set(handedBack)
		p.Fleet.Bill(t.work, nil, refunded)
	}
}
