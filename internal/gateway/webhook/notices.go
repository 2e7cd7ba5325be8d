package webhook

import (
	"cmp"
	"context"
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
	// While the service is to be left alone, a gateway only confirms what it has delivered, so that another may have the rest.
	for pause := collectEvery; pace.Sleep(ctx, pause) && (delivered > 0 || e.await(ctx)); {
		notices, err := group.Collect(ctx, delivered)
		if err == nil {
			delivered = 0 // A ledger that is restored from a backup numbers them afresh.
		}
		if len(notices) == 0 || e.quiet(0) > 0 {
			pause = collectEvery
			continue
		}
		if now := e.describe(notices, group.Clock(notices[0].Channel)); len(unsent) == 0 || len(now) < len(batch) || now[0].ID != batch[0].ID {
			batch, unsent = now, now
		}
		if unsent, pause = e.deliver(ctx, unsent), longer(pause); len(unsent) == 0 {
			delivered, pause = notices[len(batch)-1].Number+1, 0
		}
	}
}

// describe returns the first notices that may arrive in any order, since no two are one channel's.
func (e *Events) describe(notices []playlist.Notice, groupClock playlist.Time) (batch []Event) {
	for _, n := range notices {
		if len(batch) == maxBatch || slices.ContainsFunc(batch, func(earlier Event) bool { return earlier.Channel == n.Channel }) {
			break
		}
		kind := cmp.Or(kinds[n.Turn], "broadcast.ended")
		age := time.Duration(max(groupClock, n.At)-n.At) * time.Millisecond
		batch = append(batch, Event{
			ID: e.id(kind, n.Channel, again(n.Broadcast, n.Resumes)), Type: kind, Time: time.Now().Add(-age).UTC(), Gateway: e.gateway,
			Channel: n.Channel, Broadcast: n.Broadcast, Reason: reasons[n.Turn],
		})
	}
	return batch
}
