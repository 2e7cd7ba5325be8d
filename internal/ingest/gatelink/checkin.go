package gatelink

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/version"
)

// announceTimeout keeps a gateway that hangs from holding up the next check-in at the others.
const announceTimeout = time.Second / 2

// CheckIn tells one gateway that the process is there. It fails if none answers, or if they have no version in common.
func (c *Client) CheckIn(ctx context.Context, process CheckIn) error {
	answer, err := ask(ctx, c, c.ownRoute, callCheckIn, process)
	if err == nil && answer.Version < version.Oldest {
		return fmt.Errorf("a gateway knows only version %d, and this build speaks %d and later; upgrade the gateways first", answer.Version, version.Oldest)
	}
	return err
}

// Announce checks in at every gateway, and only times their answers. So no gateway's failure hides the process, and each can explain its own channels.
func (c *Client) Announce(ctx context.Context, process CheckIn) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	c.mu.Lock()
	targets := c.targets
	c.mu.Unlock()
	body, _ := json.Marshal(envelope[CheckIn]{c.ownRoute, process}) // Text and numbers always encode.
	var telling sync.WaitGroup
	took := make([]time.Duration, len(targets))
	for i, t := range targets {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.forSender().Base+string(callCheckIn), bytes.NewReader(body))
		if err != nil {
			continue
		}
		telling.Go(func() {
			asked := time.Now()
			if response, err := c.http.Do(request); err == nil {
				took[i] = max(time.Since(asked), 1)
				_, _ = io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
		})
	}
	telling.Wait()
	c.noteRoundTrips(targets, took)
}
