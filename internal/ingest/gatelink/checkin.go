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

	"github.com/tombola-live/tombola/internal/ingest"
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

// Announce checks in at every gateway, times their answers, and answers the requests that those bring.
// So no gateway's failure hides the process, and each can explain its own channels.
func (c *Client) Announce(ctx context.Context, process CheckIn) {
	c.mu.Lock()
	targets := c.targets
	c.mu.Unlock()
	var telling sync.WaitGroup
	took := make([]time.Duration, len(targets))
	for i, t := range targets {
		telling.Go(func() {
			var reply checkedIn
			if reply, took[i] = c.announceAt(ctx, t, process); len(reply.Requests) == 0 || c.OnSessionRequest == nil {
				return
			}
			again := process
			again.Answers = map[string]ingest.SessionAnswer{}
			for key, request := range reply.Requests {
				again.Answers[key] = c.OnSessionRequest(request)
			}
			c.announceAt(ctx, t, again)
		})
	}
	telling.Wait()
	c.noteRoundTrips(targets, took)
}

// announceAt returns zeros if the gateway does not answer.
func (c *Client) announceAt(ctx context.Context, t Target, process CheckIn) (reply checkedIn, took time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	body, _ := json.Marshal(envelope[CheckIn]{c.ownRoute, process}) // Text and numbers always encode.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.forSender().Base+string(callCheckIn), bytes.NewReader(body))
	if err != nil {
		return reply, 0
	}
	asked := time.Now()
	response, err := c.http.Do(request)
	if err != nil {
		return reply, 0
	}
	defer response.Body.Close()
	took = max(time.Since(asked), 1)
	body, _ = io.ReadAll(response.Body)
	_ = json.Unmarshal(body, &reply) // A refusal brings no requests.
	return reply, took
}
