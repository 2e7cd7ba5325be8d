package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// vitals answers `tombola status`, the console and other gateways until ctx ends.
func (g *gateway) vitals(ctx context.Context) http.Handler {
	meter := vitals.NewMeter(prometheus.DefaultGatherer)
	go meter.Run(ctx)
	reports := vitals.Handler(func() vitals.Report {
		report := meter.Read()
		report.Incarnation = g.incarnation.Key()
		if g.draining.Load() {
			report.Problem = "stopping"
		} else if err := g.health(); err != nil {
			report.Problem = err.Error()
		} else if !g.playlists.Ready() {
			report.Problem = "out of touch with some of the ledger's playlist groups"
		}
		g.describeChannels(&report)
		g.mu.Lock()
		defer g.mu.Unlock()
		now := time.Now()
		for key, link := range g.links {
			if link.worker.Unresponsive(now) {
				continue
			}
			if report.Linked = append(report.Linked, key); link.worker.IsReferee() {
				report.Referees++
			} else {
				report.Workers++
			}
		}
		return report
	})
	readiness := func() vitals.Readiness {
		g.rollCall.wanted.Store(true) // An idle gateway would not know that its workers are silent too.
		return g.readiness()
	}
	return vitals.WithChannels(vitals.WithReadiness(reports, readiness), g.channelHealth)
}
