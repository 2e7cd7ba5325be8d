package status

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	outcomes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tombola_gateway_segments_total", Help: "Segments that this gateway decided, by outcome.",
	}, []string{"outcome"})
	waitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "tombola_gateway_wait_seconds", Help: "Time from a segment's last byte to its decision.",
		Buckets: []float64{.025, .05, .075, .1, .15, .2, .3, .4, .5, .6, .8, 1, 1.25, 1.5, 2, 3, 4, 6},
	})
	stageSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tombola_gateway_stage_seconds", Help: "The parts of the time from a segment's last byte to its decision.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
	}, []string{"stage"})
)

// Each outcome shows from the start, or a rate would miss its first segment.
func init() {
	for _, outcome := range []string{"listed", "partial", "gap"} {
		outcomes.WithLabelValues(outcome)
	}
}

func (s *segment) count() {
	outcomes.WithLabelValues(s.outcome()).Inc()
	waitSeconds.Observe(s.wait().Seconds())
	for i, d := range s.stages() {
		stageSeconds.WithLabelValues(steps[i].name).Observe(d.Seconds())
	}
}
