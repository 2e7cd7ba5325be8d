package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
)

var (
	segments = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tombola_gateway_segments_total", Help: "Segments that this gateway decided, by outcome.",
	}, []string{"outcome"})
	listedSegments, partialSegments, gapSegments = segments.WithLabelValues("listed"), segments.WithLabelValues("partial"), segments.WithLabelValues("gap")

	waits = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "tombola_gateway_wait_seconds", Help: "Time from a segment's last byte to its decision.",
		Buckets: []float64{.025, .05, .075, .1, .15, .2, .3, .4, .5, .6, .8, 1, 1.25, 1.5, 2, 3, 4, 6},
	})
)

func (g *gateway) count(src *source, r ingest.Result) {
	waits.Observe(time.Since(src.Ingested).Seconds())
	switch {
	case r.Gap:
		gapSegments.Inc()
		g.events.Gap(src.Source.Channel, src.Source.Position)
	case r.Partial:
		partialSegments.Inc()
	default:
		listedSegments.Inc()
	}
}

// exportMetrics publishes the state machines' own counts until the function that it returns is called.
func (g *gateway) exportMetrics() (stop func()) {
	var all []prometheus.Collector
	locked := func(read func() uint64) func() float64 {
		return func() float64 {
			g.mu.Lock()
			defer g.mu.Unlock()
			return float64(read())
		}
	}
	counter := func(name, help string, labels prometheus.Labels, count *uint64) {
		opts := prometheus.CounterOpts{Name: "tombola_gateway_" + name, Help: help, ConstLabels: labels}
		all = append(all, promauto.NewCounterFunc(opts, locked(func() uint64 { return *count })))
	}
	gauge := func(name, help string, read func() uint64) {
		all = append(all, promauto.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombola_gateway_" + name, Help: help}, locked(read)))
	}
	counts := &g.scheduler.Counts
	for i, purpose := range scheduler.Purposes {
		counter("runs_total", "Tasks sent to workers and referees.", prometheus.Labels{"purpose": purpose}, &counts.Tasks[i])
	}
	counter("declined_total", "Tasks that workers declined.", nil, &counts.Declined)
	counter("stalls_total", "Times that a worker went silent and lost its tasks.", nil, &counts.Stalls)
	counter("shed_total", "Jobs dropped because no worker had room in time.", nil, &counts.Shed)
	counter("found_wrong_total", "Outputs that a referee found wrong.", nil, &counts.FoundWrong)
	counter("issued_total", "Value of the tickets issued.", nil, (*uint64)(&g.payer.Issued))
	counter("voided_total", "Value of the tickets made void.", nil, (*uint64)(&g.payer.Voided))
	gauge("workers", "Workers that are connected.", func() uint64 { n, _ := g.scheduler.Linked(); return uint64(n) })
	gauge("referees", "Referees that are connected.", func() uint64 { _, n := g.scheduler.Linked(); return uint64(n) })
	return func() {
		for _, c := range all {
			prometheus.Unregister(c)
		}
	}
}
