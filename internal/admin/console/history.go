package console

import (
	"time"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/admin/vitals"
)

const (
	maxSpan = time.Hour
	// chartPoints is the most that a chart has. Over five minutes that is one for each sample.
	chartPoints = 75
)

// A history turns gateways' running totals into the last hour's samples. Unlike theirs, it outlasts a gateway.
type history struct {
	began   time.Time
	last    map[string]*vitals.Report
	samples []sample
}

type sample struct {
	// tick counts periods since the history began.
	tick    int
	traffic []vitals.Traffic
	// showing counts the gaps in live playlists; it is nil if the ledger did not answer.
	showing *int
}

// A point is one or more samples on a chart.
type point struct {
	// Age is in seconds.
	Age float64 `json:"age"`
	// Figures is nil if no gateway answered.
	*vitals.Figures
	Showing *int `json:"gaps_in_playlists"`
}

func newHistory(now time.Time) *history {
	return &history{began: now, last: map[string]*vitals.Report{}}
}

func (h *history) tick(at time.Time) int { return int((at.Sub(h.began) + period/2) / period) }

func (h *history) add(at time.Time, s *status.Summary, current bool) {
	next := sample{tick: h.tick(at)}
	if current {
		next.showing = new(s.Totals.Gaps)
	}
	for _, g := range s.Gateways {
		if g.Report == nil {
			continue
		}
		// What a gateway did before the console started belongs to no point.
		if last := h.last[g.Name]; last != nil && last.Incarnation == g.Report.Incarnation {
			next.traffic = append(next.traffic, g.Report.Total.Since(last.Total))
		} else if g.Report.Total.Seconds < at.Sub(h.began).Seconds() {
			next.traffic = append(next.traffic, g.Report.Total)
		}
		h.last[g.Name] = g.Report
	}
	if len(next.traffic) == 0 && next.tick == 0 {
		return // The first reading is only a baseline.
	}
	h.samples = append(h.samples, next)
	for h.samples[0].tick <= next.tick-int(maxSpan/period) {
		h.samples = h.samples[1:]
	}
}

// chart returns the points of the last span, oldest first, and the time that each covers.
// Samples are grouped by their ticks, so a point does not change as it ages.
func (h *history) chart(now time.Time, span time.Duration) (points []point, step time.Duration) {
	width := max(1, int(span/period)/chartPoints)
	points = []point{}
	for rest := h.samples; len(rest) > 0; {
		group, n := rest[0].tick/width, 1
		for n < len(rest) && rest[n].tick/width == group {
			n++
		}
		if age := now.Sub(h.began) - time.Duration(rest[n-1].tick)*period; age <= span {
			points = append(points, merge(rest[:n], max(0, age)))
		}
		rest = rest[n:]
	}
	return points, time.Duration(width) * period
}

func merge(samples []sample, age time.Duration) point {
	p := point{Age: age.Seconds()}
	var traffic []vitals.Traffic
	for _, s := range samples {
		traffic = append(traffic, s.traffic...)
		if s.showing != nil && (p.Showing == nil || *s.showing > *p.Showing) {
			p.Showing = s.showing
		}
	}
	if len(traffic) > 0 {
		p.Figures = new(vitals.Combine(traffic...))
		p.PerSecond /= float64(len(samples)) // These follow one another; they are not side by side.
	}
	return p
}
