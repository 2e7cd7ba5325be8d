package webhook

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// maxQueued bounds the reports that wait for the ledger.
	maxQueued = 10000
	// A playlist group decides how often an account's funds are mentioned. A gateway reminds it this often.
	remindEvery = time.Minute
)

var (
	dropped = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_webhook_events_dropped_total", Help: "Events that were given up before the event webhook took them.",
	})
	failing = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_webhook_failing", Help: "1 from when the event webhook refuses this gateway an event, until no refused event waits.",
	})
)

// An Event is the one element of the JSON array that the event webhook gets.
type Event struct {
	// ID is the same wherever and however often one event is reported.
	ID         string            `json:"id"`
	Type       string            `json:"type" enum:"broadcast.started,broadcast.ended,broadcast.resumed,segment.gap,funds.low,funds.empty,worker.convicted,recording.ready,recording.gap,clip.ready,restream.live,restream.failed,restream.idle,withdrawal.unlocked"`
	Time       time.Time         `json:"time"`
	Gateway    string            `json:"gateway"`
	Channel    string            `json:"channel,omitempty"`
	Broadcast  uint64            `json:"broadcast,omitempty"`
	Reason     string            `json:"reason,omitempty" enum:"finished,stopped,replaced,lost,interrupted"`
	Encoder    string            `json:"encoder,omitempty" enum:"primary,backup"`
	Position   *proof.Position   `json:"position,omitempty"`
	Account    string            `json:"account,omitempty"`
	Worker     proof.Key         `json:"worker,omitzero" required:"false"`
	Operator   string            `json:"operator,omitempty"`
	Recording  string            `json:"recording,omitempty"`
	Clip       string            `json:"clip,omitempty"`
	Segment    *uint32           `json:"segment,omitempty" doc:"The number in the recording of the first segment that it lost, from 0."`
	Lost       uint32            `json:"lost_segments,omitempty"`
	Restream   string            `json:"restream,omitempty"`
	Cause      string            `json:"cause,omitempty" doc:"As in the list of a channel's restreams."`
	Meta       map[string]string `json:"meta,omitzero" required:"false" doc:"The channel's, when the event is sent."`
	Withdrawal string            `json:"withdrawal,omitempty" doc:"The id that its owner gave it."`
	Amount     uint64            `json:"amount,omitempty"`
}

// Events posts the playlist groups' notices, and tells the groups what only gateways see. Its reporting methods never block.
type Events struct {
	// Labels, if set before Relay runs, adds to the events about channels. They are asked in turn.
	Labels []Labels

	endpoint Endpoint
	gateway  string
	queue    chan *report // Of values, every collection would scan them all.
	// restored marks the ids of events that follow a restore of the ledger, which uses numbers again.
	restored atomic.Int64
	// told has when each report was last made.
	told     sync.Map
	logLimit *rate.Limiter

	mu            sync.Mutex
	refusedGroups int
}

type report struct {
	subject string
	outbox.Report
}

// A Ledger keeps reports, and makes one notice of those that repeat each other.
type Ledger interface {
	Report(ctx context.Context, subject string, report outbox.Report) error
}

// NewEvents returns a sender. With no address, it only logs.
func NewEvents(endpoint Endpoint, gateway string) *Events {
	return &Events{endpoint: endpoint, gateway: gateway, queue: make(chan *report, maxQueued), logLimit: rate.NewLimiter(rate.Every(2*time.Second), 4)}
}

// Restored says when the ledger was last restored from a backup, or 0.
func (e *Events) Restored(unixMs int64) { e.restored.Store(unixMs) }

// Convicted reports a ban. A worker is convicted again only after an overturn, and that is a new event.
func (e *Events) Convicted(worker proof.Key, operator string, overturned uint32) {
	e.add(report{worker.String(), outbox.Report{Turn: outbox.Convicted, Times: overturned, Operator: operator}})
}

// LowFunds reports an account whose books are shrinking, or which can buy none.
func (e *Events) LowFunds(account string, empty bool) {
	r := report{account, outbox.Report{Turn: outbox.FundsLow}}
	if empty {
		r.Turn = outbox.FundsEmpty
	}
	e.add(r)
}

func (e *Events) add(r report) {
	if last, ok := e.told.Load(r); ok && time.Since(last.(time.Time)) < remindEvery {
		return
	}
	e.told.Store(r, time.Now())
	slog.Info(kinds[r.Turn].name, "of", r.subject)
	e.enqueue(r)
}

func (e *Events) enqueue(r report) {
	if e.endpoint.URL == "" {
		return
	}
	select {
	case e.queue <- &r:
	default:
		dropped.Inc()
	}
}

// Run takes reports to the ledger until ctx ends. One that is lost with this gateway is made again: a gateway reports
// the convictions that are held when it starts, and an account's funds for as long as they are short.
func (e *Events) Run(ctx context.Context, ledger Ledger) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-e.queue:
			for ledger.Report(ctx, r.subject, r.Report) != nil && pace.Sleep(ctx, collectEvery) {
				continue
			}
		}
	}
}
