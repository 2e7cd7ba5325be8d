package report

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// A Number is null in JSON when it is infinite or unknown.
type Number float64

var unknown = Number(math.NaN())

func (n Number) finite() bool { return !math.IsNaN(float64(n)) && !math.IsInf(float64(n), 0) }

// raise makes n the larger of the two, where an unknown number is the smaller.
func (n *Number) raise(to Number) {
	if !n.finite() || to > *n {
		*n = to
	}
}

func (n Number) String() string {
	if !n.finite() {
		return "null"
	}
	return strconv.FormatFloat(math.Round(float64(n)*1e4)/1e4, 'f', -1, 64)
}

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) { return []byte(n.String()), nil }

func ratio[A, B ~int | ~int64 | ~uint64 | ~float64](a A, b B) Number { return Number(a) / Number(b) }

func ms(d time.Duration) Number {
	if d >= record.Never/2 {
		return Number(math.Inf(1))
	}
	return Number(d/(100*time.Microsecond)) / 10
}

// Quantiles sum up a distribution.
type Quantiles struct {
	P50  Number `json:"p50"`
	P99  Number `json:"p99"`
	P999 Number `json:"p999"`
	Max  Number `json:"max"`
}

// over is unknown where the floor is, and not 0.
func (q Quantiles) over(floor Quantiles) Quantiles {
	divide := func(n, floor Number) Number {
		if !floor.finite() {
			return unknown
		}
		return n / floor
	}
	return Quantiles{divide(q.P50, floor.P50), divide(q.P99, floor.P99), divide(q.P999, floor.P999), divide(q.Max, floor.Max)}
}

// A histogram counts durations, each rounded up by at most 1%. record.Never stays itself.
type histogram map[time.Duration]int

func (h histogram) add(d time.Duration) {
	if d < record.Never {
		step := 100 * time.Microsecond
		if d > time.Second {
			step = 10 * time.Millisecond
		}
		d = (d + step - 1) / step * step
	}
	h[d]++
}

func (h histogram) merge(other histogram) {
	for d, n := range other {
		h[d] += n
	}
}

func (h histogram) count() (total int) {
	for _, n := range h {
		total += n
	}
	return total
}

// at returns, for each share in rising order, the least value that so many do not exceed.
func (h histogram) at(shares ...float64) []Number {
	values, total, seen := slices.Repeat([]Number{unknown}, len(shares)), float64(h.count()), 0
	i := 0
	for _, d := range slices.Sorted(maps.Keys(h)) {
		for seen += h[d]; i < len(shares) && float64(seen) >= shares[i]*total-1e-6; i++ {
			values[i] = ms(d)
		}
	}
	return values
}

func (h histogram) quantiles() Quantiles {
	v := h.at(0.5, 0.99, 0.999, 1)
	return Quantiles{v[0], v[1], v[2], v[3]}
}
