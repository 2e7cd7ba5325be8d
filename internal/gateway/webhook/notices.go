package webhook

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
)

var kinds = map[playlist.Turn]string{playlist.Started: "broadcast.started", playlist.Resumed: "broadcast.resumed"}

var reasons = map[playlist.Turn]string{
	playlist.Finished: "finished", playlist.Stopped: "stopped", playlist.Replaced: "replaced", playlist.Lost: "lost",
}

// A Group is a playlist group, which keeps its notices until they are delivered.
type Group interface {
	// Collect returns the first notices, unless another gateway has them, and forgets those that are numbered below delivered.
	Collect(ctx context.Context, delivered uint64) ([]playlist.Notice, error)
	Clock(channel string) playlist.Time
}

// Relay takes a group's notices to the webhook until ctx ends.
func (e *Events) Relay(ctx context.Context, group Group) {
	const collectEvery = 500 * time.Millisecond
	var delivered uint64
	// unsent is what the service has not taken of the batch, which is offered again as it was.
	var batch, unsent []Event
	for idle := true; (!idle || pace.Sleep(ctx, collectEvery)) && (delivered > 0 || e.pacer.await(ctx)); {
		notices, err := group.Collect(ctx, delivered)
		confirming := delivered > 0
		if err == nil {
			delivered = 0 // A ledger that is restored from a backup numbers them afresh.
		}
		if idle = len(notices) == 0; idle || confirming && e.pacer.waiting() {
			continue
		}
		now := e.describe(independent(notices), group.Clock(notices[0].Channel))
		if len(unsent) == 0 || len(now) < len(batch) || now[0].ID != batch[0].ID {
			batch, unsent = now, now
		}
		if unsent = e.deliver(ctx, unsent); len(unsent) == 0 {
			delivered = notices[len(batch)-1].Number + 1
		}
	}
}

// independent returns the first notices that may arrive in any order, since no two are one channel's.
func independent(notices []playlist.Notice) []playlist.Notice {
	for i, n := range notices {
		if i == maxBatch || slices.ContainsFunc(notices[:i], func(earlier playlist.Notice) bool { return earlier.Channel == n.Channel }) {
			return notices[:i]
		}
	}
	return notices
}

func (e *Events) describe(notices []playlist.Notice, groupClock playlist.Time) []Event {
	batch := make([]Event, len(notices))
	for i, n := range notices {
		instance := fmt.Sprint(n.Broadcast)
		if n.Resumes > 0 {
			instance += fmt.Sprint("/", n.Resumes+1)
		}
		kind := cmp.Or(kinds[n.Turn], "broadcast.ended")
		age := time.Duration(max(groupClock, n.At)-n.At) * time.Millisecond
		batch[i] = Event{
			ID: e.id(kind, n.Channel, instance), Type: kind, Time: time.Now().Add(-age).UTC(), Gateway: e.gateway,
			Channel: n.Channel, Broadcast: n.Broadcast, Reason: reasons[n.Turn],
		}
	}
	return batch
}
