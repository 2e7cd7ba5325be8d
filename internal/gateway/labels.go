package gateway

import (
	"context"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// labelsTimeout leaves the webhook its own time, before another gateway is given the event.
const labelsTimeout = 2 * time.Second

// labelsOf implements webhook.Labels. The registry lacks a channel that has just been deleted, and may have no room for an idle one.
func (g *gateway) labelsOf(ctx context.Context, channel string) *v1.ChannelLabels {
	if c := g.Registry.Channel(channel); c != nil {
		return &v1.ChannelLabels{Account: c.Account, Meta: c.Settings.GetMeta()}
	}
	ctx, cancel := context.WithTimeout(ctx, labelsTimeout)
	defer cancel()
	labels, _ := g.ledger.GetChannelLabels(ctx, &v1.GetChannelLabelsRequest{Channel: channel}) // The event is worth more than they are.
	return labels
}
