package gateway

import (
	"context"
	"net/http"
	"slices"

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
		workers, referees := g.fleet.Linked()
		report.Linked, report.Workers, report.Referees = slices.Concat(workers, referees), len(workers), len(referees)
		return report
	})
	return vitals.WithChannels(vitals.WithReadiness(reports, g.readiness), g.channelHealth)
}
