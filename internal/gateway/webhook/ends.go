package webhook

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

var reasons = map[playlist.Turn]string{
	playlist.Finished: "finished", playlist.Stopped: "stopped", playlist.Replaced: "replaced", playlist.Lost: "lost",
}

// Announce posts a playlist group's notices once, and reports whether the webhook took them. The group keeps them until it has.
func (e *Events) Announce(ctx context.Context, notices []playlist.Notice, groupClock playlist.Time) bool {
	batch := make([]Event, len(notices))
	for i, n := range notices {
		kind := "broadcast.ended"
		if n.Turn == playlist.Resumed {
			kind = "broadcast.resumed"
		}
		id := fmt.Sprintf("%s/%s/%d", kind, n.Channel, n.Broadcast)
		if n.Resumes > 0 {
			id += fmt.Sprint("/", n.Resumes+1)
		}
		age := time.Duration(max(groupClock, n.At)-n.At) * time.Millisecond
		batch[i] = Event{
			ID: id, Type: kind, Time: time.Now().Add(-age).UTC(), Gateway: e.gateway,
			Channel: n.Channel, Broadcast: n.Broadcast, Reason: reasons[n.Turn],
		}
	}
	status, err := e.endpoint.post(ctx, batch)
	if status/100 != 2 && ctx.Err() == nil {
		slog.Warn("the event webhook did not take the ends of broadcasts, which are kept", "events", len(batch), "status", status, "error", err)
	}
	return status/100 == 2
}
