package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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
	prometheus.MustRegister(g.fleet)
	return func() { prometheus.Unregister(g.fleet) }
}
