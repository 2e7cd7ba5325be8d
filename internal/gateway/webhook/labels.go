package webhook

import (
	"context"
	"encoding/json"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// Labels returns a channel's, or nil if nobody can say.
type Labels func(ctx context.Context, channel string) *v1.ChannelLabels

// label adds the account and the meta that an event's channel has now.
func (e *Events) label(ctx context.Context, event Event) Event {
	if event.Channel == "" || e.Labels == nil {
		return event
	}
	if labels := e.Labels(ctx, event.Channel); labels != nil {
		event.Account, event.Meta = labels.Account, map[string]string{}
		_ = json.Unmarshal([]byte(labels.Meta), &event.Meta) // The ledger has checked it, so this fails only if there is none.
	}
	return event
}
