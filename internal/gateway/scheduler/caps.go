package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A channel can use only the workers within its account's rate cap, so the cheap ones can be full while expensive ones idle.
// The fleet is therefore split by rate, at each cap whose channels nearly fill their workers, and fill them more than
// the next channels fill theirs. Each part is trimmed by itself. A channel belongs to the most expensive part that it can pay for.

// A part splits off when its channels' whole ladders take tightAt of its credit, and fullerBy times the share that the next part's take.
// It stays apart until they take less than looseAt, or no greater share.
const tightAt, looseAt, fullerBy = 0.8, 0.6, 1.05

// A Tier is the credit, in nominal cores, of the workers that are more expensive than the first part, up to a rate.
type Tier struct {
	Rate   ticket.Rate
	Credit float64
	// Trimmed says that ladders are cut in its part, and Overfull that segments keep waiting all the same.
	Trimmed, Overfull bool
}

// A part is some workers, and the channels that can pay for none that cost more.
type part struct {
	// Its workers ask more than those of the part before, and at most top. The cheapest that offers anything asks from.
	from, top ticket.Rate
	// tight says that it was split off for being nearly full.
	tight bool
	partPlan
}

type caps struct {
	// parts rises by rate, and the last has no top. moreExpensive does too, and is never changed.
	parts         []*part
	moreExpensive []Tier
	// noRoomCap is the rate up to which noRoomFor holds.
	noRoomCap ticket.Rate
}

const noTop = ^ticket.Rate(0)

func wholeFleet() caps {
	return caps{parts: []*part{{top: noTop}}}
}

func (c *caps) partOfWorker(w *Worker) *part {
	return c.parts[slices.IndexFunc(c.parts, func(p *part) bool { return w.Rate <= p.top })]
}

// partOf returns the part of a channel with this cap.
func (c *caps) partOf(limit ticket.Rate) *part {
	for _, p := range slices.Backward(c.parts[1:]) {
		if p.from <= limit && p.from != noTop {
			return p
		}
	}
	return c.parts[0]
}

// reservedFrom reports whether a worker is needed by channels that can pay less than the segment's.
func (c *caps) reservedFrom(seg *Segment, w *Worker) bool {
	p := c.partOfWorker(w)
	return p.tight && p != c.partOf(seg.request.RateCap)
}

// Survey splits the fleet, and sets what idle ones are told with their pings. topCap is the highest of all accounts.
func (s *Scheduler) Survey(topCap ticket.Rate) {
	s.market = work.Market{OnAir: len(s.segments) > 0, LowestRate: s.Fleet().LowestRate}
	demand, credit := map[ticket.Rate]float64{}, map[ticket.Rate]float64{}
	for _, c := range s.channels {
		if s.now.Before(c.onAirUntil) {
			demand[c.rateCap] += c.demands[0].cores
			s.market.TopCap = max(s.market.TopCap, c.rateCap)
		}
	}
	for _, w := range s.workers {
		if offer := s.offer(w); offer.Capacity > 0 {
			credit[w.Rate] += cores(offer.Credit)
		}
	}
	s.market.TopCap = cmp.Or(s.market.TopCap, topCap)

	demand[cmp.Or(s.market.TopCap, noTop)] += 0 // With nothing on air, the first part is what any account could pay for.
	s.split(demand, credit)
}

// split takes the demand under each cap, and the credit at each rate.
func (s *Scheduler) split(demand, credit map[ticket.Rate]float64) {
	type block struct {
		from, top       ticket.Rate
		wanted, offered float64
	}
	apart := func(b, next block) bool {
		full, by := tightAt, fullerBy
		if slices.ContainsFunc(s.parts, func(p *part) bool { return p.tight && p.top == b.top }) {
			full, by = looseAt, 1
		}
		return b.offered > 0 && b.wanted > full*b.offered && b.wanted*next.offered > by*next.wanted*b.offered
	}
	var blocks []block
	rates := slices.Sorted(maps.Keys(credit))
	for _, limit := range slices.Sorted(maps.Keys(demand)) {
		b := block{from: noTop, top: limit, wanted: demand[limit]}
		for ; len(rates) > 0 && rates[0] <= limit; rates = rates[1:] {
			b.from, b.offered = min(b.from, rates[0]), b.offered+credit[rates[0]]
		}
		for ; len(blocks) > 0 && !apart(blocks[len(blocks)-1], b); blocks = blocks[:len(blocks)-1] {
			// Channels that can pay for nobody take nothing from anybody.
			if last := blocks[len(blocks)-1]; last.from != noTop {
				b.from, b.wanted, b.offered = last.from, b.wanted+last.wanted, b.offered+last.offered
			}
		}
		blocks = append(blocks, b)
	}
	// No channel on air can pay for the rest.
	blocks = append(blocks, block{from: append(rates, noTop)[0], top: noTop})

	next := caps{noRoomCap: s.noRoomCap}
	for i, b := range blocks {
		next.parts = append(next.parts, &part{b.from, b.top, i < len(blocks)-2, s.partOf(b.top).partPlan})
	}
	var offered float64
	for _, rate := range slices.Sorted(maps.Keys(credit)) {
		if rate > blocks[0].top {
			offered += credit[rate]
			p := next.partOf(rate)
			next.moreExpensive = append(next.moreExpensive, Tier{rate, offered, p.trims, p.overfull(s.now)})
		}
	}
	s.caps = next
}
