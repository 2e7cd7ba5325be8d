package scheduler

import (
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// A false warning costs a worker nothing, so it may cause one hedge for each warningCost deliveries, and a burst of maxWarnings.
	warningCost, maxWarnings = 20, 8
	// After a warning, a worker counts as slow for this long.
	starvedFor = time.Second
)

// Starved takes a worker's warning. The run is overdue at once if, at that pace, it would be so later, and a hedge would beat it.
func (d *Dispatcher) Starved(now time.Time, w *Worker, m work.Starved) {
	d.at(now)
	w.starvedUntil = now.Add(starvedFor)
	r := w.run(m.ID)
	if r == nil || r.overdue || r.purpose == purposeDispute || w.warned > (maxWarnings-1)*warningCost {
		return
	}
	typical := d.speeds.typical(r.job)
	left := (typical - time.Duration(m.WorkedMs)*time.Millisecond) * 100 / time.Duration(max(m.Percent, 1))
	if left > typical*5/4 && now.Add(left).After(r.due) {
		w.warned += warningCost
		r.due, r.overdue, r.warned = now, true, true
		d.advance(r.job)
	}
}
