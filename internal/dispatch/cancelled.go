package dispatch

import "time"

const (
	// A run cancelled while on time is paid, up to one part in goodwillShare of the worker's delivered work.
	goodwillShare = 50
	// A gateway that is short of CPU can leave one link unread for seconds, and learn of its lag only later.
	// So any other is paid if the gateway lagged from lagBefore the cancel until lagAfter it,
	lagBefore, lagAfter = 4 * time.Second, time.Second
	// either by longLag, or while the worker had credit: one for each delivery, up to maxCredit, less one for each such cancel.
	longLag, maxCredit = 400 * time.Millisecond, 64
)

// A doubtful ticket is void unless the gateway turns out to have been lagging.
type doubtful struct {
	*run
	cancelledAt time.Time
	credited    bool
}

// payCancelled decides whether a cancelled run's ticket stands.
func (d *Dispatcher) payCancelled(r *run, onTime bool) {
	switch w := r.worker; {
	case r.pay == nil, d.sleptThrough(r):
	case onTime && w.goodwill/goodwillShare >= r.pay.Ticket.Size:
		w.goodwill -= goodwillShare * r.pay.Ticket.Size
	default:
		d.doubtful = append(d.doubtful, doubtful{r, d.now, w.credit > 0})
		w.credit = max(w.credit-1, 0)
	}
}

// sleptThrough reports whether a run may have ended during a stall of the gateway's, with its result still unread.
func (d *Dispatcher) sleptThrough(r *run) bool {
	return r.sent.Before(d.wokeAt) && d.now.Before(d.unreadUntil)
}

func (d *Dispatcher) voidDoubtful() {
	for len(d.doubtful) > 0 && d.now.Sub(d.doubtful[0].cancelledAt) >= lagAfter {
		t := d.doubtful[0]
		since := t.cancelledAt.Add(-lagBefore)
		if stands := d.longLagAt.After(since) || t.credited && d.wokeAt.After(since); !stands || t.worker.Banned {
			d.void(t.run)
		}
		d.doubtful[0], d.doubtful = doubtful{}, d.doubtful[1:]
	}
}
