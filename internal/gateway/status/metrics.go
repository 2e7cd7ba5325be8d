package status

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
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

func count(d *Decision) {
	waits.Observe(d.Decided.Sub(d.Source.Ingested).Seconds())
	switch {
	case d.Result.Gap:
		gapSegments.Inc()
	case d.Result.Partial:
		partialSegments.Inc()
	default:
		listedSegments.Inc()
	}
}
