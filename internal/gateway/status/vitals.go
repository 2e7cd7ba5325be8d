// Package status tells operators, and other gateways, how a gateway and its channels are doing.
package status

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof"
)

// Handler answers `tombola status`, the console and other gateways until ctx ends.
func Handler(ctx context.Context, incarnation proof.Key, location zones.Location, watch *peers.Watch, workforce *fleet.Fleet, port *transport.Server, channels *Channels, room *admission.Controller, awake func() time.Duration) http.Handler {
	meter := vitals.NewMeter(prometheus.DefaultGatherer)
	go meter.Run(ctx)
	observe := func() { channels.Slept(time.Now(), awake()) }
	go pace.Repeat(ctx, napSpan, observe)
	report := func() vitals.Report {
		observe()
		report := meter.Read()
		report.Incarnation, report.Location, report.Avoided = incarnation, location, watch.Avoided()
		report.Refusing = room.Refusing()
		report.MoneySilentMs, report.Leased = time.Since(watch.Registry.ReadAt()).Milliseconds(), watch.Registry.Settled()
		if watch.Draining() {
			report.Problem = "stopping"
		} else if err := watch.Health(); err != nil {
			report.Problem = err.Error()
		} else if !watch.Playlists.Ready() {
			report.Problem = "out of touch with some of the ledger's playlist groups"
		}
		channels.describeAll(&report, time.Now())
		workers, referees := workforce.Linked()
		report.Linked, report.Workers, report.Referees = slices.Concat(workers, referees), len(workers), len(referees)
		report.Engines, report.Unspent = workforce.Engines(), workforce.Unspent()
		report.Releases = map[proof.Key]string{}
		for peer, build := range port.Builds() {
			if report.Releases[peer.Key] = build.Release; slices.Contains(referees, peer.Key) {
				report.RefereeNames = append(report.RefereeNames, peer.Name)
			}
		}
		return report
	}
	forPeers := vitals.WithGapReports(vitals.WithReadiness(vitals.Handler(report), watch.Readiness), watch.PassGapReports)
	forPeers = vitals.WithVerdicts(forPeers, func(verdict *work.Verdict) { workforce.TakeVerdict(ctx, verdict) })
	return vitals.WithChannels(forPeers, func(name string) vitals.Channel {
		observe()
		return channels.health(name, time.Now())
	})
}
