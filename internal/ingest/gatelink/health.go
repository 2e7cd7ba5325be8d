package gatelink

import (
	"context"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// Channels' health is sent every healthEvery. A trouble is sent at once, but at most every urgentEvery.
const healthEvery, urgentEvery = 500 * time.Millisecond, 50 * time.Millisecond

// ForwardHealth sends the outbox's news to each channel's gateway until ctx ends, and then once more.
func (c *Client) ForwardHealth(ctx context.Context, outbox *ingest.HealthOutbox) {
	for ticks := time.Tick(healthEvery); pace.Sleep(ctx, urgentEvery); {
		select {
		case <-ticks:
		case <-outbox.Urgent:
		case <-ctx.Done():
		}
		c.sendHealth(context.WithoutCancel(ctx), outbox)
	}
	c.sendHealth(context.WithoutCancel(ctx), outbox)
}

// sendHealth makes one call for each gateway, by the route of one of its channels.
func (c *Client) sendHealth(ctx context.Context, outbox *ingest.HealthOutbox) {
	const timeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	taken := outbox.Take()
	byGateway := map[string][]string{}
	for channel := range taken {
		var gateway string
		if r, err := c.route(channel); err == nil {
			gateway = r.sender.Current()
		}
		byGateway[gateway] = append(byGateway[gateway], channel)
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, channels := range byGateway {
		sending.Go(func() {
			if c.sendBatch(ctx, channels, taken) == nil {
				return
			}
			for _, channel := range channels {
				outbox.PutBack(channel, taken[channel])
			}
		})
	}
}

func (c *Client) sendBatch(ctx context.Context, channels []string, news map[string]*ingest.HealthNews) error {
	batch := map[string]ingest.HealthNews{}
	for _, channel := range channels {
		batch[channel] = *news[channel]
	}
	r, err := c.route(channels[0])
	if err == nil {
		_, err = askThrough(ctx, r.sender, channels[0], callHealth, batch)
	}
	return err
}
