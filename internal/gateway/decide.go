package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

var disputesRecorded = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_disputes_recorded_total", Help: "Failed checks that this gateway has told a playlist group of.",
})

// A listing that the ledger has not taken up within reviewLasts is reviewed again, since a maker may have been convicted or a late result have differed.
const reviewLasts = 300 * time.Millisecond

// list decides the position, and returns the renditions that it offered last. It keeps trying with the outputs in hand,
// and has them checked further if need be, until the segment is overdue. Then it offers a gap.
func (g *gateway) list(ctx context.Context, t *transcoding, delegated, resent bool, renditions []rendition) (playlist.Entry, []rendition, error) {
	timely, cancel := context.WithDeadline(ctx, t.source.Ingested.Add(playlist.Deadline))
	defer cancel()
	standard, lasts := scheduler.Sampled, reviewLasts
	if resent {
		standard = scheduler.Checked
	}
	for offer := g.offer(timely, t, delegated, renditions); ; {
		reviewed := time.Now()
		if timely.Err() != nil {
			offer = playlink.Offer{}
		} else if !offer.Listing.Gap() && g.review(t, standard) {
			g.awaitOutputs(t)
			renditions = g.renditions(t)
			offer = g.offer(timely, t, delegated, renditions)
			continue
		}
		offer.Checked, offer.Refereed = standard >= scheduler.Checked, standard == scheduler.Refereed
		offer.Expires = reviewed.Add(lasts)
		entry, err := t.claim.Decide(ctx, offer)
		switch {
		case errors.Is(err, playlist.ErrStale):
			lasts *= 2 // Or a slow ledger would list nothing.
		case errors.Is(err, playlist.ErrDisputed):
			standard = scheduler.Refereed
		case errors.Is(err, playlist.ErrTakenOver) && !offer.Listing.Gap():
			// The gateway that took the position over has failed, and its check may have rejected these outputs.
			standard = max(standard, scheduler.Checked)
		case errors.Is(err, playlist.ErrTakenOver) && ctx.Err() == nil:
			<-timely.Done() // The other gateway may have outputs.
		case !errors.Is(err, playlink.ErrUnavailable) || !pace.Sleep(timely, retryEvery):
			if err == nil {
				g.noteHealth(t, entry.Gap())
			}
			return entry, renditions, passing(err)
		}
	}
}

// offer makes a listing of renditions once their tickets are lodged and their bytes copied. It is a gap if ctx ends first.
func (g *gateway) offer(ctx context.Context, t *transcoding, delegated bool, renditions []rendition) playlink.Offer {
	offer := playlink.Offer{Uploads: t.source.uploads()}
	if len(renditions) > 0 && g.awaitLodged(ctx, t.Tickets) == nil {
		offer.Listing, offer.Until = g.hold(ctx, t.source, renditions, g.seal(t, delegated, renditions))
		offer.Price = uint64(g.price(t, renditions))
	}
	return offer
}

// price is what a listing adds to its channel's usage: each job once, at its worker's rate. A referee has no rate, and counts at the default.
func (g *gateway) price(t *transcoding, renditions []rendition) (sum ticket.Amount) {
	basis := t.basis(t.source)
	for _, r := range renditions {
		if r.receipt != nil {
			rate := cmp.Or(ticket.Rate(g.registry.Worker(r.receipt.Worker).GetRate()), ticket.DefaultRate)
			sum += basis.Price(min(rate, t.RateCap), r.receipt.Job.Profile)
		}
	}
	return sum
}

// recordDispute keeps any other gateway from listing, on workers' word, bytes that have failed a check here.
func (g *gateway) recordDispute(seg *scheduler.Segment) {
	ctx, cancel := context.WithTimeout(context.Background(), playlist.Deadline)
	defer cancel()
	for g.playlists.Dispute(ctx, seg.Header, seg.Owner.(*transcoding).source.uploads()) != nil {
		if !pace.Sleep(ctx, retryEvery) {
			return
		}
	}
	disputesRecorded.Inc()
}
