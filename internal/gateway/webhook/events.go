package webhook

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxQueued  = 10000
	maxBatch   = 500
	attempts   = 4
	retryAfter = 500 * time.Millisecond
	// An account's funds are mentioned at most this often.
	fundsEvery = 10 * time.Minute
)

var dropped = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_webhook_events_dropped_total", Help: "Events that the event webhook did not take.",
})

// An Event is one element of the JSON array that the event webhook gets.
type Event struct {
	// ID is the same wherever and however often one event is reported.
	ID        string          `json:"id"`
	Type      string          `json:"type"`
	Time      time.Time       `json:"time"`
	Gateway   string          `json:"gateway"`
	Channel   string          `json:"channel,omitempty"`
	Broadcast uint64          `json:"broadcast,omitempty"`
	Reason    string          `json:"reason,omitempty"`
	Position  *proof.Position `json:"position,omitempty"`
	Account   string          `json:"account,omitempty"`
	Worker    proof.Key       `json:"worker,omitzero"`
	Operator  string          `json:"operator,omitempty"`
}

// Events logs what happens and posts it in the background. Its methods never block.
type Events struct {
	endpoint Endpoint
	gateway  string
	queue    chan Event

	mu     sync.Mutex
	period time.Time
	told   map[string]bool
}

// NewEvents returns a sender. With no address, it only logs.
func NewEvents(endpoint Endpoint, gateway string) *Events {
	return &Events{endpoint: endpoint, gateway: gateway, queue: make(chan Event, maxQueued), told: map[string]bool{}}
}

// Started reports a new broadcast.
func (e *Events) Started(channel string, broadcast uint64) {
	e.add(Event{Type: "broadcast.started", Channel: channel, Broadcast: broadcast}, channel, broadcast)
}

// Gap reports a segment that got no rendition.
func (e *Events) Gap(channel string, position proof.Position) {
	e.add(Event{Type: "segment.gap", Channel: channel, Position: &position}, channel, position)
}

// Convicted reports a ban. A worker is convicted again only after an overturn, and that is a new event.
func (e *Events) Convicted(worker proof.Key, operator string, overturned uint32) {
	instance := worker.String()
	if overturned > 0 {
		instance += fmt.Sprint("/", overturned+1)
	}
	e.add(Event{Type: "worker.convicted", Worker: worker, Operator: operator}, operator, instance)
}

// LowFunds reports an account whose books are shrinking, or which can buy none.
func (e *Events) LowFunds(account string, empty bool) {
	kind := "funds.low"
	if empty {
		kind = "funds.empty"
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if period := time.Now().Truncate(fundsEvery); !period.Equal(e.period) {
		e.period = period
		clear(e.told)
	}
	if !e.told[kind+account] {
		e.told[kind+account] = true
		e.add(Event{Type: kind, Account: account}, account, e.period.Unix())
	}
}

func (e *Events) add(event Event, subject string, instance any) {
	event.ID, event.Time, event.Gateway = fmt.Sprintf("%s/%s/%v", event.Type, subject, instance), time.Now().UTC(), e.gateway
	slog.Info(event.Type, "id", event.ID)
	if e.endpoint.URL == "" {
		return
	}
	select {
	case e.queue <- event:
	default:
		dropped.Inc()
	}
}

// Run posts events until ctx ends, and then tries once more with those that are left.
func (e *Events) Run(ctx context.Context) {
	for ctx.Err() == nil || len(e.queue) > 0 {
		select {
		case first := <-e.queue:
			batch := []Event{first}
			for len(batch) < maxBatch && len(e.queue) > 0 {
				batch = append(batch, <-e.queue)
			}
			if !e.deliver(ctx, batch) && ctx.Err() != nil {
				return
			}
		case <-ctx.Done():
		}
	}
}

func (e *Events) deliver(ctx context.Context, batch []Event) bool {
	for attempt := 1; ; attempt++ {
		status, err := e.endpoint.post(context.WithoutCancel(ctx), batch)
		if status/100 == 2 {
			return true
		}
		if err == nil || attempt == attempts || ctx.Err() != nil {
			slog.Warn("the event webhook did not take events", "events", len(batch), "status", status, "error", err)
			dropped.Add(float64(len(batch)))
			return false
		}
		pace.Sleep(ctx, retryAfter*time.Duration(attempt))
	}
}
