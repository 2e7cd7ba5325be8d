package dispatch

import (
	"time"

	"github.com/tombola-live/tombola/internal/worklink"
)

// A false warning costs a worker nothing, so it may cause one hedge for each warningCost deliveries, and a burst of maxWarnings.
const warningCost, maxWarnings = 20, 8

// Starved takes a worker's warning. The run is overdue at once if, at that pace, it would be so later, and a hedge would beat it.
func (d *Dispatcher) Starved(now time.Time, w *Worker, m worklink.Starved) {
	d.at(now)
	r := w.run(m.ID)
	if r == nil || r.overdue || r.purpose == purposeDispute || w.warned > (maxWarnings-1)*warningCost {
		return
	}
	typical := d.speeds.typical(r.job)
	left := (typical - time.Duration(m.WorkedMs)*time.Millisecond) * 100 / time.Duration(max(m.Percent, 1))
	if left > typical*5/4 && now.Add(left).After(r.due) {
		w.warned += warningCost
		r.due, r.overdue = now, true
		d.advance(r.job)
	}
}
