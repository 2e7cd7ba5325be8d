package pipeline

import (
	"context"
	"errors"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// This file decides who bears a segment's tickets. See journal/decisions/payments/fund.md.
//
// The account bears what this gateway listed, and the waste that its sender surely caused. The network's fund bears what
// was lost to a failure that no tenant can bring about. All else, such as a gap that slow workers made, could be
// a tenant's doing: it is refunded too, but only once staff approve.

const (
	charged  = v1.Book_CHARGE_CHARGED
	refunded = v1.Book_CHARGE_OPEN
	flagged  = v1.Book_CHARGE_FLAGGED

	// blamedDelay is how much of a segment's 6 s the network, or its sender, must have taken to be blamed for a gap.
	blamedDelay = time.Second
)

// billing is what a transcoding remembers for its bill.
type billing struct {
	// age is how old the segment was when its end came.
	age time.Duration
	// offered has the proof of each listing that this gateway made of it.
	offered []proof.Hash
	// lastOffered has the renditions of the last.
	lastOffered []playview.Rendition
	// listing is how long its renditions have waited for the ledger and for a second gateway.
	listing time.Duration
	// billBy is the round in which its bill stops waiting. The ledger would take a longer silence for a refund.
	billBy ticket.Round
}

// ageOnArrival leaves out the time for which a whole segment has since waited in this gateway, which is not its sender's doing.
func ageOnArrival(whole segment.Snapshot) time.Duration {
	return whole.TrailerCame.Sub(whole.Trailer.Ingested)
}

func (b *billing) timeListing(began time.Time) { b.listing += time.Since(began) }

// billDecided is for a segment whose workers had its sender's trailer. The entry counts only if there is no error.
func (p *Pipeline) billDecided(t *transcoding, entry *playview.Entry, err error) {
	switch {
	case err != nil && len(t.offered) > 0:
		p.billUnanswered(t, p.chargeForGap(t, err))
	case err == nil && entry.Gap() && t.gapCameEarly():
		p.billEarlyGap(t)
	case err != nil || entry.Gap():
		p.Fleet.Bill(t.work, nil, p.chargeForGap(t, err))
	case !slices.Contains(t.offered, entry.Proof):
		p.Fleet.Bill(t.work, nil, p.chargeForLostRace(t))
	case t.claim.Shown():
		p.billListed(t, entry.Renditions)
	default:
		// It waits behind an undecided position, and a long outage would take it away unseen.
		p.billLater(t, func(ctx context.Context) {
			if outcome := p.awaitOutcome(ctx, t); outcome.Entry != nil || outcome.ListedHere || p.Peers.Draining() {
				p.billListed(t, entry.Renditions)
			} else {
				p.Fleet.Bill(t.work, nil, flagged)
			}
		})
	}
}

// billUnanswered is for a listing of which only the answer may have been lost.
func (p *Pipeline) billUnanswered(t *transcoding, unlisted v1.Book_Charge) {
	t.state.unanswered.Store(t.Header.Position, t)
	p.billLater(t, func(ctx context.Context) {
		outcome := p.awaitOutcome(ctx, t)
		onlyOffer := t.state.unanswered.CompareAndDelete(t.Header.Position, t)
		if outcome.Entry != nil {
			p.tellFleet(t, outcome.Entry)
		}
		switch {
		case outcome.Entry != nil && slices.Contains(t.offered, outcome.Entry.Proof):
			p.billListed(t, outcome.Entry.Renditions)
		case outcome.Entry == nil && outcome.ListedHere && onlyOffer:
			p.Fleet.Listed(t.work)
			p.billListed(t, t.lastOffered)
		default:
			p.Fleet.Bill(t.work, nil, unlisted)
		}
	})
}

// noteOffer comes before each listing is sent. The group names only a listing's gateway, so an earlier pass here must not take this one for its own.
func (t *transcoding) noteOffer(listing *playview.Listing) {
	t.offered, t.lastOffered = append(t.offered, listing.Proof), listing.Renditions
	t.state.unanswered.Delete(t.Header.Position)
}

func (p *Pipeline) billListed(t *transcoding, renditions []playview.Rendition) {
	listed := make([]string, 0, len(renditions))
	for _, r := range renditions {
		if !r.StandsIn() {
			listed = append(listed, r.Name)
		}
	}
	others := flagged
	if !t.isComplete() && p.sleptThrough(t) {
		others = refunded
	}
	p.Fleet.Bill(t.work, listed, others)
}

// chargeForLostRace is for a segment that another gateway has listed.
func (p *Pipeline) chargeForLostRace(t *transcoding) v1.Book_Charge {
	if t.cutShort() || t.claim.Lapsed() || !p.Peers.Allows(health.Buy, t.Header.Channel) {
		return refunded
	}
	return flagged
}

func (p *Pipeline) chargeForGap(t *transcoding, err error) v1.Book_Charge {
	if t.cutShort() || t.listingWasSlow() || p.sleptThrough(t) {
		return refunded
	}
	if (t.sentLate() || errors.Is(err, playview.ErrFenced)) && p.calm(t) {
		return charged
	}
	return flagged
}

// listingWasSlow reports whether the listing took long, and longer than the workers, who may be the tenant's own.
func (t *transcoding) listingWasSlow() bool {
	return t.listing > max(blamedDelay, t.times.Made.Sub(t.times.Cleared()))
}

func (t *transcoding) sentLate() bool { return !t.in.Delegated && t.age > blamedDelay && !t.reopened }

// gapCameEarly reports whether a gap came well before the deadline, though this gateway did not offer one.
func (t *transcoding) gapCameEarly() bool {
	early := time.Since(t.source.Ingested) < deadlines.Gap-blamedDelay
	return early && (len(t.offered) > 0 || t.lost())
}

// billEarlyGap blames the sender only if the playlist shows that its broadcast was ended or replaced.
// Another gateway that is overloaded can make an early gap too.
func (p *Pipeline) billEarlyGap(t *transcoding) {
	ifEnded, otherwise := p.chargeForGap(t, playview.ErrFenced), p.chargeForGap(t, nil)
	p.billLater(t, func(ctx context.Context) {
		if view, _ := p.readPast(ctx, t.Header); view != nil && (view.SenderHasLeft() || view.Broadcast > t.Header.Broadcast) {
			p.Fleet.Bill(t.work, nil, ifEnded)
		} else {
			p.Fleet.Bill(t.work, nil, otherwise)
		}
	})
}

// billUnfinished is for a segment that was closed early. Its sender bears it, unless some gateway lists the position after all.
func (p *Pipeline) billUnfinished(t *transcoding, cause error) {
	if errors.Is(cause, errFull) || errors.Is(cause, errUnsure) || t.lostOnTheWay(cause) || !p.calm(t) {
		p.Fleet.Bill(t.work, nil, flagged)
		return
	}
	p.billLater(t, func(ctx context.Context) {
		view, _ := p.readPast(ctx, t.Header)
		shown, dropped := t.entryIn(view), view != nil && view.Next() <= t.Header.Position
		if (dropped || shown != nil && (shown.Gap() || shown.DurationMs < t.input.Ms)) && p.Peers.Allows(health.BlameSender, t.Header.Channel) {
			p.Fleet.Bill(t.work, nil, charged)
		} else {
			p.Fleet.Bill(t.work, nil, flagged)
		}
	})
}

// lostOnTheWay reports whether an ingest process, or the link from it, has failed. One that lives ends or aborts each segment, whatever its encoder does.
func (t *transcoding) lostOnTheWay(cause error) bool {
	viaIngest := t.in.Delegated && !t.in.Pinned
	replaced := t.lost() && !broke(t.in, t.in.Stream.Snapshot()) // by another encoder
	return viaIngest && !replaced && (errors.Is(cause, errWantsWhole) || errors.Is(cause, errSuperseded))
}

func (p *Pipeline) sleptThrough(t *transcoding) bool {
	return p.Channels.Slept(t.times.Leased, p.Awake()) > blamedDelay
}

// calm reports whether no trouble of the network's can be behind what the segment's sender did.
func (p *Pipeline) calm(t *transcoding) bool {
	return p.Peers.Allows(health.BlameSender, t.Header.Channel) && !t.claim.Lapsed()
}

func (t *transcoding) lost() bool {
	select {
	case <-t.claim.Lost():
		return true
	default:
		return false
	}
}
