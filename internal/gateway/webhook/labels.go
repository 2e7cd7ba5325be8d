package webhook

import (
	"context"
	"encoding/json"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// Labels returns those of the channel that has a name now, or nil if it cannot say.
type Labels func(ctx context.Context, channel string) *v1.ChannelLabels

// label adds the account of the channel to which an event happened, and its meta, unless another channel has taken its name.
// A notice from before version 8 has only the name.
func (e *Events) label(ctx context.Context, event Event, of playview.Creation) Event {
	if event.Channel == "" {
		return event
	}
	event.Account = of.Account
	for _, source := range e.Labels {
		labels := source(ctx, event.Channel)
		if labels != nil && (!of.IsKnown() || of == playview.Creation{Account: labels.Account, ID: labels.CreationId}) {
			event.Account, event.Meta = labels.Account, map[string]string{}
			_ = json.Unmarshal([]byte(labels.Meta), &event.Meta) // The ledger has checked it, so this fails only if there is none.
			break
		}
	}
	return event
}
