package vitals

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// The oldest of the marks is 55 to 60 s old.
const (
	markEvery = 5 * time.Second
	maxMarks  = 12
)

// A Meter reads a gateway's Prometheus metrics, so that a segment's path counts nothing twice.
type Meter struct {
	metrics prometheus.Gatherer
	began   time.Time

	mu    sync.Mutex
	marks []Traffic
}

// NewMeter returns a meter of counters that start now.
func NewMeter(metrics prometheus.Gatherer) *Meter {
	return &Meter{metrics: metrics, began: time.Now(), marks: []Traffic{{}}}
}

// Run remembers the last minute's readings until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	for ticks := time.Tick(markEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			total := m.Read().Total
			m.mu.Lock()
			m.marks = append(m.marks[max(0, len(m.marks)+1-maxMarks):], total)
			m.mu.Unlock()
		}
	}
}

// Read returns the parts of a report that metrics tell.
func (m *Meter) Read() (r Report) {
	m.mu.Lock()
	oldest := m.marks[0]
	m.mu.Unlock()
	families, _ := m.metrics.Gather() // It returns what it could, and a failure concerns other collectors.
	r.Total.Seconds = time.Since(m.began).Seconds()
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			r.take(family.GetName(), metric)
		}
	}
	r.Recent = r.Total.Since(oldest)
	return r
}

func (r *Report) take(name string, metric *dto.Metric) {
	count, level := uint64(metric.GetCounter().GetValue()), metric.GetGauge().GetValue()
	switch name {
	case "tombola_gateway_wait_seconds":
		r.Total.Waits = buckets(metric.GetHistogram())
	case "tombola_gateway_segments_total":
		switch metric.GetLabel()[0].GetValue() {
		case "listed":
			r.Total.Listed = count
		case "partial":
			r.Total.Partial = count
		case "gap":
			r.Total.Gaps = count
		}
	case "tombola_ingest_refusals_total":
		r.Total.Refused += count
	case "tombola_store_held_bytes":
		r.HeldBytes = uint64(level)
	}
}

// buckets puts waits that are past the last bound just after it.
func buckets(h *dto.Histogram) map[int]uint64 {
	waits, bound, below := map[int]uint64{}, 0, uint64(0)
	for _, b := range h.GetBucket() {
		bound = int(math.Round(b.GetUpperBound() * 1000))
		waits[bound], below = b.GetCumulativeCount()-below, b.GetCumulativeCount()
	}
	waits[bound+1] = h.GetSampleCount() - below
	return waits
}
