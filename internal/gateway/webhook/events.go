package webhook

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/process/pace"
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

var (
	dropped = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_webhook_events_dropped_total", Help: "Events that the event webhook did not take.",
	})
	failing = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_webhook_failing", Help: "1 if the event webhook did not take the last request.",
	})
)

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
	queue    chan *Event // Of values, every collection would scan 5 MB.
	// restored marks the ids of events that follow a restore of the ledger, which uses numbers again.
	restored atomic.Int64
	// told has the period in which each account's funds were last mentioned.
	told sync.Map

	mu sync.Mutex
	// quietUntil is the time for which the service has asked to be left alone. All of the gateway's senders obey it.
	quietUntil time.Time
}

// NewEvents returns a sender. With no address, it only logs.
func NewEvents(endpoint Endpoint, gateway string) *Events {
	return &Events{endpoint: endpoint, gateway: gateway, queue: make(chan *Event, maxQueued)}
}

// Restored says when the ledger was last restored from a backup, or 0.
func (e *Events) Restored(unixMs int64) { e.restored.Store(unixMs) }

// Gap reports a segment that got no rendition.
func (e *Events) Gap(channel string, position proof.Position) {
	e.add(Event{Type: "segment.gap", Channel: channel, Position: &position}, channel, position)
}

// Convicted reports a ban. A worker is convicted again only after an overturn, and that is a new event.
func (e *Events) Convicted(worker proof.Key, operator string, overturned uint32) {
	e.add(Event{Type: "worker.convicted", Worker: worker, Operator: operator}, operator, again(worker, overturned))
}

// again names an instance of an event that has happened so many times before.
func again(instance any, before uint32) string {
	if before == 0 {
		return fmt.Sprint(instance)
	}
	return fmt.Sprint(instance, "/", before+1)
}

// LowFunds reports an account whose books are shrinking, or which can buy none.
func (e *Events) LowFunds(account string, empty bool) {
	kind := "funds.low"
	if empty {
		kind = "funds.empty"
	}
	period := time.Now().Truncate(fundsEvery).Unix()
	if last, _ := e.told.Swap(kind+account, period); last != period {
		e.add(Event{Type: kind, Account: account}, account, period)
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
	case e.queue <- &event:
	default:
		dropped.Inc()
	}
}

// Run posts events until ctx ends, and then tries once more with those that are left, unless the service has asked it to wait.
func (e *Events) Run(ctx context.Context) {
	sending, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastCall, cancel) })()
	for ctx.Err() == nil || len(e.queue) > 0 {
		var batch []Event
		select {
		case first := <-e.queue:
			for batch = []Event{*first}; len(batch) < maxBatch && len(e.queue) > 0; {
				batch = append(batch, *<-e.queue)
			}
		case <-ctx.Done():
		}
		for began, pause := time.Now(), time.Duration(0); len(batch) > 0 && time.Since(began) < giveUpAfter; pause = longer(pause) {
			if pace.Sleep(ctx, pause); !e.await(ctx) {
				return
			}
			if batch = e.deliver(sending, batch); len(batch) > 0 && ctx.Err() != nil {
				return
			}
		}
		dropped.Add(float64(len(batch)))
	}
}

// longer returns a sender's pause after one more failure.
func longer(pause time.Duration) time.Duration {
	return min(max(2*pause, 500*time.Millisecond), 8*time.Second)
}

// quiet returns how much longer the service is to be left alone, which is at least so long.
func (e *Events) quiet(least time.Duration) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	left := max(time.Until(e.quietUntil), least)
	e.quietUntil = time.Now().Add(left)
	return left
}

// await reports whether the service may be called, as it may not if ctx ended first.
func (e *Events) await(ctx context.Context) bool {
	for left := e.quiet(0); left > 0; left = e.quiet(0) {
		if !pace.Sleep(ctx, left) {
			return false
		}
	}
	return true
}

// deliver makes one attempt at each event, and returns those that were not taken.
func (e *Events) deliver(ctx context.Context, batch []Event) (failed []Event) {
	answers := make([]answer, len(batch))
	var posting sync.WaitGroup
	for i, event := range batch {
		posting.Go(func() { answers[i] = e.endpoint.post(ctx, proof.Sum([]byte(event.ID)).String()[:32], []Event{event}) })
	}
	posting.Wait()
	var worst answer
	for i, a := range answers {
		if a.err != nil {
			if failed = append(failed, batch[i]); a.wait >= worst.wait {
				worst = a
			}
		}
	}
	failing.Set(float64(min(len(failed), 1)))
	if e.quiet(worst.wait); worst.wait == never {
		slog.Error("the event webhook says that it is gone, so it gets nothing more; correct gateway.event_webhook, and restart")
	} else if worst.err != nil && ctx.Err() == nil {
		slog.Warn("the event webhook did not take events, which are kept", "error", worst.err, "retry_after", worst.wait)
	}
	return failed
}
