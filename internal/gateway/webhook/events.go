package webhook

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/proof"
)

const (
	maxQueued = 10000
	// Each event has a request of its own, so that its Webhook-Id does not depend on what else a gateway knows. A batch of them is sent at once.
	maxBatch = 32
	// A gateway that is stopping goes on sending for this long.
	lastCall = 4 * time.Second
	// An event that the gateway holds is dropped after giveUpAfter, so that one which the service can never take does not block the rest.
	giveUpAfter = time.Hour
	// An account's funds are mentioned at most this often.
	fundsEvery = 10 * time.Minute
)

var dropped = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_webhook_events_dropped_total", Help: "Events that the event webhook did not take.",
})

// An Event is the one element of the JSON array that the event webhook gets.
type Event struct {
	// ID is the same wherever and however often one event is reported.
	ID        string          `json:"id"`
	Type      string          `json:"type" enum:"broadcast.started,broadcast.ended,broadcast.resumed,segment.gap,funds.low,funds.empty,worker.convicted"`
	Time      time.Time       `json:"time"`
	Gateway   string          `json:"gateway"`
	Channel   string          `json:"channel,omitempty"`
	Broadcast uint64          `json:"broadcast,omitempty"`
	Reason    string          `json:"reason,omitempty" enum:"finished,stopped,replaced,lost"`
	Position  *proof.Position `json:"position,omitempty"`
	Account   string          `json:"account,omitempty"`
	Worker    proof.Key       `json:"worker,omitzero" required:"false"`
	Operator  string          `json:"operator,omitempty"`
}

// Events logs what happens and posts it in the background. Its methods never block.
type Events struct {
	endpoint Endpoint
	gateway  string
	queue    chan Event
	pacer    pacer
	// restored marks the ids of events that follow a restore of the ledger, which uses numbers again.
	restored atomic.Int64

	mu     sync.Mutex
	period time.Time
	told   map[string]bool
}

// NewEvents returns a sender. With no address, it only logs.
func NewEvents(endpoint Endpoint, gateway string) *Events {
	return &Events{endpoint: endpoint, gateway: gateway, queue: make(chan Event, maxQueued), told: map[string]bool{}}
}

// Restored says when the ledger was last restored from a backup, or 0.
func (e *Events) Restored(unixMs int64) { e.restored.Store(unixMs) }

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

func (e *Events) id(kind, subject string, instance any) string {
	id := fmt.Sprintf("%s/%s/%v", kind, subject, instance)
	if restored := e.restored.Load(); restored != 0 {
		id += fmt.Sprint("@", restored)
	}
	return id
}

func (e *Events) add(event Event, subject string, instance any) {
	event.ID, event.Time, event.Gateway = e.id(event.Type, subject, instance), time.Now().UTC(), e.gateway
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
	sending, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastCall, cancel) })()
	for ctx.Err() == nil || len(e.queue) > 0 {
		select {
		case first := <-e.queue:
			batch := []Event{first}
			for len(batch) < maxBatch && len(e.queue) > 0 {
				batch = append(batch, <-e.queue)
			}
			if !e.insist(ctx, sending, batch) && ctx.Err() != nil {
				return
			}
		case <-ctx.Done():
		}
	}
}

func (e *Events) insist(ctx, sending context.Context, batch []Event) bool {
	for began := time.Now(); ; {
		// A gateway that is stopping makes one more attempt, unless the service has asked it to wait.
		if e.pacer.await(ctx) || e.pacer.mayHurry() {
			if batch = e.deliver(sending, batch); len(batch) == 0 {
				return true
			}
			if ctx.Err() == nil && time.Since(began) < giveUpAfter {
				continue
			}
		}
		dropped.Add(float64(len(batch)))
		return false
	}
}

// deliver makes one attempt at each event, and returns those that were not taken.
func (e *Events) deliver(ctx context.Context, batch []Event) (failed []Event) {
	answers, errs := make([]answer, len(batch)), make([]error, len(batch))
	var posting sync.WaitGroup
	for i, event := range batch {
		posting.Go(func() {
			answers[i], errs[i] = e.endpoint.post(ctx, proof.Sum([]byte(event.ID)).String()[:32], []Event{event})
		})
	}
	posting.Wait()
	for i, err := range errs {
		if err != nil {
			failed = append(failed, batch[i])
		}
	}
	if ctx.Err() == nil {
		e.pacer.note(answers, cmp.Or(errs...))
	}
	return failed
}
