package scheduler

import (
	"cmp"
	"slices"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// Survey sets what each worker is told with its pings. topCap is the highest of all accounts.
func (s *Scheduler) Survey(topCap ticket.Rate) {
	market := work.Market{OnAir: len(s.segments) > 0, LowestRate: s.Fleet().LowestRate}
	for _, seg := range s.segments {
		market.TopCap = max(market.TopCap, seg.RateCap)
	}
	market.TopCap = cmp.Or(market.TopCap, topCap)
	anyRefereed := slices.ContainsFunc(s.referees, func(w *Worker) bool { return s.engines[w.Engine] > 0 })
	for _, w := range s.workers {
		w.market = market
		w.market.Unrefereed = anyRefereed && !s.hasReferee(w.Engine)
	}
}

// Responds reports whether a worker has answered lately. An idle one is pinged.
func (s *Scheduler) Responds(w *Worker) bool { return s.silence(w) < pingAfter+briefSilence }
