package audience

import (
	"sync"
	"time"
)

// This file leaves a gateway that has frozen while it holds a blocking reload, as the web player does. That one asks the
// next gateway beside the first, where a reader gives the first up, which is never quicker.

const (
	// The gateway is probed once the next segment is overdueAfter late, and left if it is then silent for half of hedgeAfter.
	overdueAfter = 100 * time.Millisecond
	// Each time doubles that patience, up to half of slowestHedge.
	slowestHedge = 2 * time.Second
	// A gateway refuses probePath at once, without the ledger.
	probePath = "/hls/X"
)

// A frozenWatch is one reader's.
type frozenWatch struct {
	// due is when its next segment is, or zero. extra is added to its patience.
	due   time.Time
	extra time.Duration
}

// apply has a blocking reload probe its gateway.
func (w *frozenWatch) apply(limit *timeout) {
	if !w.due.IsZero() {
		limit.probeAt, limit.probeFor = w.due.Add(overdueAfter), hedgeAfter/2+w.extra
	}
}

func (w *frozenWatch) adapt(answered bool) {
	if answered {
		w.extra -= min(w.extra, (hedgeAfter/2+w.extra)/20)
	} else {
		w.extra = min(hedgeAfter/2+2*w.extra, (slowestHedge-hedgeAfter)/2)
	}
}

// dialBy is when a gateway that accepts no connection is left. It would be silent to a probe too.
func (t timeout) dialBy() time.Time {
	if t.probeAt.IsZero() {
		return t.deadline
	}
	return time.Now().Add(min(max(time.Until(t.probeAt), 0)+t.probeFor, time.Until(t.deadline)))
}

// endIfFrozen ends the request on a connection if a probe gets no answer. It does nothing once stop has returned.
func (o *origin) endIfFrozen(c *connection, limit timeout) (stop func()) {
	if limit.probeAt.IsZero() {
		return func() {}
	}
	var mu sync.Mutex
	stopped := false
	timer := time.AfterFunc(time.Until(limit.probeAt), func() {
		status := o.get(probePath, timeout{deadline: time.Now().Add(limit.probeFor)}, func(int, []byte) {})
		mu.Lock()
		defer mu.Unlock()
		if status == 0 && !stopped {
			_ = c.SetDeadline(time.Now()) // It fails only if the connection is closed.
		}
	})
	return func() {
		timer.Stop()
		mu.Lock()
		defer mu.Unlock()
		stopped = true
	}
}
