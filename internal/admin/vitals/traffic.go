package vitals

import (
	"maps"
	"slices"
)

// Traffic is what gateways did over a span of time.
type Traffic struct {
	Seconds float64 `json:"seconds"`
	Listed  uint64  `json:"listed"`
	Partial uint64  `json:"partial"`
	Gaps    uint64  `json:"gaps"`
	// Refused counts broadcasters' requests, whatever the cause.
	Refused uint64 `json:"refused"`
	// Waits counts segments by their bucket's upper bound in ms. Empty buckets are kept for their bounds.
	Waits map[int]uint64 `json:"waits"`
}

// Since returns what was added to an earlier reading of the same counters.
func (t Traffic) Since(earlier Traffic) Traffic {
	waits := make(map[int]uint64, len(t.Waits))
	for bound, count := range t.Waits {
		waits[bound] = count - earlier.Waits[bound]
	}
	return Traffic{
		Seconds: t.Seconds - earlier.Seconds, Listed: t.Listed - earlier.Listed, Partial: t.Partial - earlier.Partial,
		Gaps: t.Gaps - earlier.Gaps, Refused: t.Refused - earlier.Refused, Waits: waits,
	}
}

// Figures condense traffic for people.
type Figures struct {
	PerSecond float64 `json:"segments_per_second"`
	Listed    uint64  `json:"listed"`
	Partial   uint64  `json:"partial"`
	Gaps      uint64  `json:"gaps"`
	Refused   uint64  `json:"refused"`
	// Wait is nil if no segment was decided.
	Wait *Percentiles `json:"wait_ms"`
}

// Percentiles are in ms, and interpolated within a bucket as Prometheus does.
type Percentiles struct {
	P50  int `json:"p50"`
	P99  int `json:"p99"`
	P999 int `json:"p999"`
}

// Combine sums the traffic of gateways that ran side by side.
func Combine(parts ...Traffic) (f Figures) {
	waits, total := map[int]uint64{}, uint64(0)
	for _, t := range parts {
		f.Listed, f.Partial, f.Gaps, f.Refused = f.Listed+t.Listed, f.Partial+t.Partial, f.Gaps+t.Gaps, f.Refused+t.Refused
		if t.Seconds > 0 {
			f.PerSecond += float64(t.Listed+t.Partial+t.Gaps) / t.Seconds
		}
		for bound, count := range t.Waits {
			waits[bound] += count
			total += count
		}
	}
	if n := float64(total); n > 0 {
		f.Wait = &Percentiles{waitAt(waits, n*0.5), waitAt(waits, n*0.99), waitAt(waits, n*0.999)}
	}
	return f
}

// waitAt returns the wait at a rank above 0.
func waitAt(waits map[int]uint64, rank float64) int {
	low := 0
	for _, high := range slices.Sorted(maps.Keys(waits)) {
		count := float64(waits[high])
		if rank <= count {
			return low + int(float64(high-low)*rank/count+0.5)
		}
		low, rank = high, rank-count
	}
	return low
}
