package dispatch

import (
	"slices"
	"time"
)

const (
	// A run cancelled while on time is paid, up to one part in goodwillShare of the worker's delivered work.
	goodwillShare = 50
	// A machine that is short of CPU holds up packets too, so results count until this long after the gateway last lagged.
	lagGrace = 2 * time.Second
	// Each holds its source in memory, so a worker with this many that are not closed gets no more.
	maxCancelled = 32
)

// A cancelled run may have a result that came in time and is still unread. It is closed once the link is read up to its time.
type cancelled struct {
	*run
	at     time.Time
	onTime bool
}

// cancel stops a run. Its ticket is dealt with when it is closed.
func (d *Dispatcher) cancel(r *run, onTime bool) {
	w := r.worker
	w.release(r)
	d.forget(r)
	if r.warned {
		w.warned = max(w.warned-warningCost, 0)
	}
	if w.link != nil {
		w.link.Cancel(r.id)
	}
	if r.pay == nil {
		return
	}
	if len(w.cancelled) == 0 {
		d.cancelling = append(d.cancelling, w)
	}
	w.cancelled = append(w.cancelled, cancelled{r, later(d.now, d.laggedAt.Add(lagGrace)), onTime})
}

// closeCancelled voids the tickets of the cancelled runs that are now known to have had no result. It does not wait for the worker named.
func (d *Dispatcher) closeCancelled(gone *Worker) {
	d.cancelling = slices.DeleteFunc(d.cancelling, func(w *Worker) bool {
		w.cancelled = slices.DeleteFunc(w.cancelled, func(c cancelled) bool {
			switch {
			case c.output != nil:
			case w != gone && (d.now.Before(c.at) || !d.caughtUp(w, c.at, voidAnyway)):
				return false
			case c.onTime && w.goodwill/goodwillShare >= c.pay.Ticket.Size:
				w.goodwill -= goodwillShare * c.pay.Ticket.Size
			default:
				d.void(c.run)
			}
			return true
		})
		return len(w.cancelled) == 0
	})
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
