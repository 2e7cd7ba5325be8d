package gateway

import (
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

func includes(engines []*v1.Engine, id string) bool {
	return slices.ContainsFunc(engines, func(e *v1.Engine) bool { return e.GetId() == id })
}

// drainRetiredEngines gives no more jobs to links whose engine is not live, and drops each once it has answered
// all that it holds. A referee goes after its engine's workers, whose last outputs it may have to judge.
// It follows each read of the ledger. The caller holds g.mu.
func (g *gateway) drainRetiredEngines(now time.Time) {
	live, hasWorkers := g.registry.Engines(), map[string]bool{}
	var draining []*workerLink
	for _, link := range g.links {
		if link.draining = link.draining || !includes(live, link.worker.Engine); link.draining {
			draining = append(draining, link)
			hasWorkers[link.worker.Engine] = hasWorkers[link.worker.Engine] || !link.worker.IsReferee()
		}
	}
	for _, link := range draining {
		m := link.worker.Member
		if link.worker.IsReferee() && hasWorkers[m.Engine] {
			continue
		}
		m.Retired = true
		g.scheduler.Update(now, m)
		if link.worker.Idle() {
			link.Close()
		}
	}
}
