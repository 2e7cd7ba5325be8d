package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A channel can use only the workers within its account's rate cap, so the cheap ones can be full while dear ones idle.
// Trimming and admission therefore look at one part of the fleet: the workers up to the highest cap whose channels
// nearly fill them, or else up to the highest cap on air. Channels that can pay for dearer workers are left alone.

// A part is watched from when its channels' whole ladders take tightAt of its credit, until they take less than looseAt.
const tightAt, looseAt = 0.8, 0.6

// A Tier is the credit, in nominal cores, of the workers that are dearer than those watched, up to a rate.
type Tier struct {
	Rate   ticket.Rate
	Credit float64
}

type caps struct {
	// watched is 0 until the first survey. tight says that it was chosen for being nearly full.
	watched ticket.Rate
	tight   bool
	// dearer rises by rate, and is never changed.
	dearer []Tier
}

// watches reports whether a worker counts in the fleet's sums.
func (c *caps) watches(w *Worker) bool { return c.watched == 0 || w.Rate <= c.watched }

// canPayMore reports whether an account with this cap has workers beyond those that are watched.
func (c *caps) canPayMore(limit ticket.Rate) bool {
	return len(c.dearer) > 0 && limit >= c.dearer[0].Rate
}

// Survey chooses the workers to watch, and sets what idle ones are told with their pings. topCap is the highest of all accounts.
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

	next, rates := caps{watched: s.market.TopCap}, slices.Sorted(maps.Keys(credit))
	var wanted, offered float64
	for _, limit := range slices.Sorted(maps.Keys(demand)) {
		for ; len(rates) > 0 && rates[0] <= limit; rates = rates[1:] {
			offered += credit[rates[0]]
		}
		full := tightAt
		if s.tight && s.watched == limit {
			full = looseAt
		}
		if wanted += demand[limit]; offered == 0 {
			wanted = 0 // They take nothing from anybody.
		} else if wanted > full*offered {
			next.watched, next.tight = limit, true
		}
	}
	offered = 0
	for _, rate := range slices.Sorted(maps.Keys(credit)) {
		if rate > next.watched {
			offered += credit[rate]
			next.dearer = append(next.dearer, Tier{rate, offered})
		}
	}
	s.caps = next
}
