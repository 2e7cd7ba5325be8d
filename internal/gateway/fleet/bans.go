package fleet

import (
	"time"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// No task may reach a worker over 10 s after its ban. The scheduler bounds when one leaves. This file bounds
// how long it may then trickle down a slow line, if its worker is banned or may be.

// update applies what is now known of a worker.
func (f *Fleet) update(m scheduler.Member) {
	if l := f.links[m.Key]; l != nil && m.Banned && !l.worker.Banned {
		time.AfterFunc(time.Until(f.scheduler.LastDeparture()), func() { l.DeliverWithin(work.AckTimeout) })
	}
	f.scheduler.Update(m)
}

// watchView follows each tick. Once the view of bans is stale, any worker may be banned.
func (f *Fleet) watchView(now time.Time) {
	if last := f.scheduler.LastDeparture(); now.After(last) && !last.Equal(f.lapsedAt) {
		f.lapsedAt = last
		for _, l := range f.links {
			if !l.worker.Referee {
				l.DeliverWithin(work.AckTimeout)
			}
		}
	}
}
