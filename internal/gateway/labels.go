package gateway

import (
	"context"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// labelsTimeout leaves the webhook its own time, before another gateway is given the event.
const labelsTimeout = 2 * time.Second

// labelsInRegistry implements webhook.Labels. The registry lacks a channel that has just been deleted, and may have no room for an idle one.
func (g *gateway) labelsInRegistry(_ context.Context, channel string) *v1.ChannelLabels {
	if c := g.Registry.Channel(channel); c != nil {
		return &v1.ChannelLabels{Account: c.Account, CreationId: c.CreationID, Meta: c.Settings.GetMeta()}
	}
	return nil
}

// labelsInLedger implements webhook.Labels.
func (g *gateway) labelsInLedger(ctx context.Context, channel string) *v1.ChannelLabels {
	ctx, cancel := context.WithTimeout(ctx, labelsTimeout)
	defer cancel()
	labels, _ := g.ledger.GetChannelLabels(ctx, &v1.GetChannelLabelsRequest{Channel: channel}) // The event is worth more than they are.
	return labels
}
