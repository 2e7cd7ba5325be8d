package worker

import (
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// A link is backed up once output has waited for it this long, without a break.
	backedUpAfter = 300 * time.Millisecond
	// A task that is delivered with no back-up widens the window by one part in slowGrowth of its cost. If no output
	// waited for slowAfter meanwhile, the trouble has passed, as an outage does, and it widens by fastGrowth times its cost.
	slowGrowth, fastGrowth = 4, 3
	slowAfter              = 50 * time.Millisecond
)

// A window bounds the cost of a link's tasks by what the network has carried. Each link has its own,
// so that a gateway which has stopped reading costs the others nothing.
type window struct {
	// limit is 0 until the link backs up, and again once it has grown to the worker's capacity.
	limit work.CPU
	// unit is the cost of the link's most expensive attempt. Room comes in whole units, or the gateway would split ladders to fill it.
	unit work.CPU

	// The last back-up ended at clearedAt, and the last wait of slowAfter at slowAt.
	waitingSince, clearedAt, slowAt time.Time
	backedUp                        bool
}

// waiting notes that output waits for the link.
func (w *window) waiting(now time.Time, held work.CPU) {
	switch {
	case w.waitingSince.IsZero():
		w.waitingSince = now
	case !w.backedUp && now.Sub(w.waitingSince) >= backedUpAfter:
		w.backedUp, w.limit = true, max(held, w.unit)
		backUps.Inc()
	}
}

func (w *window) slow(now time.Time) bool {
	return !w.waitingSince.IsZero() && now.Sub(w.waitingSince) >= slowAfter
}

// cleared notes that no output waits, and reports whether that ends a back-up. What is still held is what the link can carry.
func (w *window) cleared(now time.Time, held work.CPU) bool {
	was := w.backedUp
	if w.slow(now) {
		w.slowAt = now
	}
	if w.waitingSince, w.backedUp = (time.Time{}), false; was {
		w.limit, w.clearedAt = max(held, w.unit), now
	}
	return was
}

func (w *window) delivered(now, began time.Time, cost, capacity work.CPU) {
	if w.limit == 0 || w.backedUp || began.Before(w.clearedAt) {
		return
	}
	growth := cost * fastGrowth
	if began.Before(w.slowAt) || w.slow(now) {
		growth = cost / slowGrowth
	}
	if w.limit += growth; w.limit >= capacity {
		w.limit = 0
	}
}

// narrow returns the load to tell a gateway whose tasks cost held.
func (w *window) narrow(load work.Load, held work.CPU) work.Load {
	if w.limit == 0 {
		return load
	}
	credit := held
	if !w.backedUp && held < w.limit {
		credit += (w.limit - held + w.unit/2) / w.unit * w.unit
	}
	capacity := min(load.Capacity, max(credit, w.unit))
	return work.Load{Capacity: capacity, Credit: min(load.Credit, credit)}
}
