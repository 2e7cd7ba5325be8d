package gatelink

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
)

// This file passes a request about a session to the ingest process that holds it. Ingest processes need not reach each other,
// so a gateway keeps the request for that process's next check-in, which is answered with it.

const (
	// relayWithin allows for three check-ins. A process that has missed those is forgotten.
	relayWithin = 3500 * time.Millisecond
	// maxRelayed bounds the requests that wait for one process.
	maxRelayed = 256
)

var errNotRelayed = fmt.Errorf("%w: the ingest process that has this session does not check in there", ingest.ErrUnavailable)

// A relay is a gateway's part. Its zero value is ready.
type relay struct {
	mu sync.Mutex
	// processes is by their runs.
	processes map[string]*mailbox
	pruned    time.Time
}

type mailbox struct {
	heard time.Time
	// requests and answers have the same keys.
	requests map[string]ingest.SessionRequest
	answers  map[string]chan<- ingest.SessionAnswer
}

func (r *relay) pass(ctx context.Context, request ingest.SessionRequest) (none ingest.SessionAnswer, _ error) {
	key, answers := rand.Text(), make(chan ingest.SessionAnswer, 1)
	r.mu.Lock()
	box := r.processes[request.Run]
	if box == nil || time.Since(box.heard) > relayWithin || len(box.requests) >= maxRelayed {
		r.mu.Unlock()
		return none, errNotRelayed
	}
	box.requests[key], box.answers[key] = request, answers
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		box.remove(key)
	}()
	ctx, cancel := context.WithTimeout(ctx, relayWithin)
	defer cancel()
	select {
	case answer := <-answers:
		return answer, nil
	case <-ctx.Done():
		return none, errNotRelayed
	}
}

func (b *mailbox) remove(key string) {
	delete(b.requests, key)
	delete(b.answers, key)
}

// checkIn takes a process's answers, and returns the requests that have none yet. Each may safely be repeated.
func (r *relay) checkIn(c CheckIn) map[string]ingest.SessionRequest {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.processes == nil {
		r.processes = map[string]*mailbox{}
	}
	if now.Sub(r.pruned) > time.Minute {
		maps.DeleteFunc(r.processes, func(_ string, b *mailbox) bool { return now.Sub(b.heard) > relayWithin })
		r.pruned = now
	}
	box := r.processes[c.Run]
	if box == nil {
		box = &mailbox{requests: map[string]ingest.SessionRequest{}, answers: map[string]chan<- ingest.SessionAnswer{}}
		r.processes[c.Run] = box
	}
	box.heard = now
	for key, answer := range c.Answers {
		if waiting := box.answers[key]; waiting != nil {
			waiting <- answer
			box.remove(key)
		}
	}
	return maps.Clone(box.requests)
}

// PassOn returns the answer of the process that a request names.
func (c *Client) PassOn(ctx context.Context, request ingest.SessionRequest) (ingest.SessionAnswer, error) {
	return ask(ctx, c, c.ownRoute, callRelay, request)
}
