package fleet

import (
	"time"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
)

// No task may reach a worker over 10 s after its ban. The scheduler bounds when one leaves. This file bounds
// how long it may then trickle down a slow line, if its worker is banned or may be.

// lastTaskArrives is what is left of the 10 s, less 0.25. A verdict can wait 0.5 s for its referee's disk, and 1.75 s for
// the last gateway's turn to file it. A view of bans lasts 5 s, and a task may leave 1 s after that.
const lastTaskArrives = 1500 * time.Millisecond

// update applies what is now known of a worker.
func (f *Fleet) update(m scheduler.Member) {
	if l := f.links[m.Key]; l != nil && m.Banned && !l.worker.Banned {
		time.AfterFunc(time.Until(f.scheduler.LastDeparture()), func() { l.DeliverWithin(lastTaskArrives) })
	}
	f.scheduler.Update(m)
}

// watchView follows each tick. Once the view of bans is stale, any worker may be banned.
func (f *Fleet) watchView(now time.Time) {
	if last := f.scheduler.LastDeparture(); now.After(last) && !last.Equal(f.lapsedAt) {
		f.lapsedAt = last
		for _, l := range f.links {
			if !l.worker.Referee {
				l.DeliverWithin(lastTaskArrives)
			}
		}
	}
}
