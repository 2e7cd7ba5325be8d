package gateway

import (
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

// Workers are pinged once a roll call is pingTicks old, and count as lost at lostTicks.
const pingTicks, lostTicks = 1, 1 + int64(500*time.Millisecond/silenceTick)

// A rollCall finds out whether any worker can be heard. A link that is cut silently stays up for seconds, and an idle one says nothing.
// It begins when a worker stalls or another gateway asks, and ends at the first word from any worker.
type rollCall struct {
	wanted atomic.Bool
	// ticks is its age, or 0.
	ticks atomic.Int64
	// These belong to callRoll. began is zero between roll calls.
	began  time.Time
	stalls uint64
}

func (g *gateway) hearsWorkers() bool {
	return g.hasWorkers.Load() && g.rollCall.ticks.Load() < lostTicks
}

// callRoll runs at every silenceTick.
func (g *gateway) callRoll() {
	for _, link := range g.dueForPing() {
		_ = link.Send(work.KindPing, nil) // Its reader reports a link that has failed.
	}
}

func (g *gateway) dueForPing() (links []*workerLink) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r, stalls := &g.rollCall, g.scheduler.Counts.Stalls
	wanted := r.wanted.Swap(false) || stalls != r.stalls
	if r.stalls = stalls; r.began.IsZero() {
		if wanted {
			r.began = time.Now()
		}
		return nil
	}
	for _, link := range g.links {
		if link.worker.IsReferee() {
			continue
		}
		if link.Heard().After(r.began) {
			r.began = time.Time{}
			r.ticks.Store(0)
			return nil
		}
		links = append(links, link)
	}
	if r.ticks.Add(1) != pingTicks {
		return nil
	}
	return links
}
