package pipeline

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

var disputesRecorded = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_disputes_recorded_total", Help: "Failed checks that this gateway has told a playlist group of.",
})

// shortestCheck is about the least that a whole segment's checks take. With less time left, they would be paid for and wasted.
const shortestCheck = 700 * time.Millisecond

// tellFor is how long a gateway tries to tell the playlist group of a failed check. No position outlasts it.
const tellFor = deadlines.Forget

// list decides the position, and returns the renditions that it offered last. It keeps trying with the outputs in hand,
// and has them checked further if need be, until the segment is overdue. Then it offers a gap.
func (p *Pipeline) list(ctx context.Context, t *transcoding, renditions []rendition) (playview.Entry, []rendition, error) {
	timely, cancel := context.WithDeadline(ctx, t.source.Ingested.Add(deadlines.Gap))
	defer cancel()
	standard, lasts := scheduler.Sampled, p.Playlists.TimeToTakeUp(t.Header.Channel)
	if t.exposed() {
		standard = scheduler.Checked
	}
	for offer, unanswered := p.offer(timely, t, renditions), false; ; {
		finding := fleet.Passed
		if timely.Err() != nil {
			offer = playlink.Offer{}
		} else if !offer.Listing.Gap() {
			finding = p.Fleet.Review(t.work, standard, unanswered)
		}
		if finding == fleet.TakenBack {
			p.awaitResult(t)
			renditions = p.renditions(t)
			offer = p.offer(timely, t, renditions)
			continue
		}
		if !offer.Listing.Gap() {
			p.withdrawEarlierParts(t, renditions)
		}
		offer.Tracks = tracksOf(t.source.Expect)
		offer.Checked, offer.Refereed = standard >= scheduler.Checked, standard == scheduler.Refereed
		// A listing that the ledger has not taken up by then is reviewed again, since a maker may have been convicted or a late result have differed.
		offer.Expires, offer.Retracted = time.Now().Add(lasts), finding == fleet.InDoubt
		entry, err := t.decide(ctx, offer)
		unanswered = errors.Is(err, playlink.ErrUnavailable)
		switch {
		case errors.Is(err, playview.ErrStale):
			lasts *= 2 // Or a slow ledger would list nothing.
		case errors.Is(err, playview.ErrOtherParts):
			offer = p.offer(timely, t, renditions)
		case errors.Is(err, playview.ErrOtherCues):
			renditions = p.renditions(t)
			offer = p.offer(timely, t, renditions)
		case errors.Is(err, playview.ErrDisputed):
			standard = scheduler.Refereed
		case errors.Is(err, playview.ErrTakenOver) && !offer.Listing.Gap() && time.Since(t.source.Ingested) < deadlines.Gap-shortestCheck:
			// The gateway that took the position over has failed, and its check may have rejected these outputs.
			standard = max(standard, scheduler.Checked)
		case errors.Is(err, playview.ErrTakenOver) && ctx.Err() == nil:
			<-timely.Done() // The other gateway may have outputs.
		case !unanswered || !pace.Sleep(timely, retryEvery):
			if err == nil && !entry.Gap() {
				p.Extra.Listed(time.Since(t.source.Ingested))
			}
			return entry, renditions, passing(err)
		case !offer.Listing.Gap():
			t.listing += retryEvery
		}
	}
}

func (t *transcoding) decide(ctx context.Context, offer playlink.Offer) (playview.Entry, error) {
	if !offer.Listing.Gap() {
		defer t.timeListing(time.Now())
	}
	return t.claim.Decide(ctx, offer)
}

// offer makes a listing of renditions once their tickets are registered and a second gateway holds their bytes. It is a gap if ctx ends first.
func (p *Pipeline) offer(ctx context.Context, t *transcoding, renditions []rendition) playlink.Offer {
	var offer playlink.Offer
	if len(renditions) == 0 {
		return offer
	}
	defer t.timeListing(time.Now())
	if p.Fleet.AwaitRegistered(ctx, t.result.Tickets) != nil {
		return offer
	}
	t.times.Registered, offer.Price = time.Now(), price(renditions)
	offer.Reconnect, offer.Cues = p.reconnectSettings(t.channel), t.cues.told
	if !t.delegated {
		offer.UnstatedMs = t.source.Expect.UnstatedMs()
	}
	sealed := p.seal(t, renditions)
	listing := playview.Listing{Proof: proof.Sum(sealed), Time: t.source.Source.Time, Captions: t.source.Expect.CaptionChannels()}
	listing.BreakCues, listing.Renditions = cues.BreakMarks(renditions[0].cues), make([]playview.Rendition, len(renditions))
	for i, r := range renditions {
		listing.Renditions[i] = r.Rendition
	}
	committed, made := t.claim.Committed(), t.partsOfListing(renditions)
	p.disputeEarlierParts(t, committed, t.cutEarlierParts(committed, renditions), t.input.Data)
	lastParts := p.sealLastParts(t, committed.Parts, made)
	blobs := append(p.withSource(t, t.blobs(renditions, made)), segmentstore.Blob{Hash: listing.Proof, Data: sealed})
	t.state.small.Store(segmentstore.TooSmallToCopyEarly(blobs))
	for again := true; again; again = pace.Sleep(ctx, retryEvery) {
		holders, until, err := p.Store.HoldRest(ctx, t.early, t.Header.Channel, t.Header.Position, blobs)
		if err == nil {
			listing.Holders, t.times.Copied = holders, time.Now()
			offer.Listing, offer.Until = listing, until
			t.noteOffer(&listing)
			p.offerToRestreams(t.Header.Channel, t.Header.Position)
			offer.PartsSeen, offer.Parts = len(committed.Parts), lastParts
			break
		}
	}
	return offer
}

// price is what a listing adds to its channel's usage: each job once.
func price(renditions []rendition) (sum uint64) {
	for _, r := range renditions {
		sum += uint64(r.price)
	}
	return sum
}

// recordDispute keeps any other gateway from listing, on workers' word, bytes that have failed a check here.
func (p *Pipeline) recordDispute(h *proof.Header) {
	ctx, cancel := context.WithTimeout(context.Background(), tellFor)
	defer cancel()
	for p.Playlists.Dispute(ctx, h) != nil {
		if !pace.Sleep(ctx, retryEvery) {
			return
		}
	}
	disputesRecorded.Inc()
}
