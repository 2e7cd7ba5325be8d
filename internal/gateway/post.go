package gateway

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/payments"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// This file is how the rest of the gateway reaches the scheduler.

// fleetState is what the gateway knows of its workers and their pay.
type fleetState struct {
	// lag is how late the gateway is reading its messages, as a time.Duration.
	lag atomic.Int64
	// buyNow and lodgeNow hurry the next purchase and the next lodging.
	buyNow, lodgeNow chan struct{}
	// hasWorkers says that a worker is linked.
	hasWorkers atomic.Bool
	rollCall   rollCall

	// mu orders the events of the two state machines, and guards what follows it.
	mu        sync.Mutex
	scheduler *scheduler.Scheduler
	payer     *payments.Payer
	links     map[proof.Key]*workerLink
	// verdicts counts those against each worker that the registry may not show yet.
	verdicts map[proof.Key]int
	// purchase and lodging are closed when the next purchase of books, and the next lodging of tickets, end.
	purchase, lodging chan struct{}
	reports           uint64
}

// openFleet needs the network's rules.
func (g *gateway) openFleet() {
	g.buyNow, g.lodgeNow = make(chan struct{}, 1), make(chan struct{}, 1)
	g.purchase, g.lodging = make(chan struct{}), make(chan struct{})
	g.links, g.verdicts = map[proof.Key]*workerLink{}, map[proof.Key]int{}
	g.payer = payments.New(g.network.Key, g.incarnation.Signer, g.rules, secretRandom())
	g.scheduler = scheduler.New(g.payer, secretRandom())
}

// fleetLoops run for as long as the gateway does.
func (g *gateway) fleetLoops() []func(context.Context) {
	return []func(context.Context){g.tick, g.buy, g.report, g.lodge}
}

// secretRandom returns a cryptographic generator with a secret seed.
func secretRandom() mathrand.Source {
	var seed [32]byte
	rand.Read(seed[:])
	return mathrand.NewChaCha8(seed)
}

func (g *gateway) updateFleet(update registry.Update) {
	g.schedule(func(now time.Time) {
		for _, w := range update.GetWorkers() {
			m := g.member(proof.Key(w.GetKey()))
			g.scheduler.Update(now, m)
			if w.GetHeldUntil() > 0 { // The record changes again when the bond is forfeited, which is no news.
				g.events.Convicted(m.Key, m.Operator, w.GetOverturned())
			}
		}
		g.drainRetiredEngines(now)
		for _, account := range update.GetAccounts() {
			g.payer.Funded(account.GetName())
		}
		g.payer.Advance(now, ticket.Round(update.GetRound()))
		g.scheduler.Fresh(update.FreshUntil)
	})
}

func (g *gateway) tick(ctx context.Context) {
	// A link's messages take the lock one after another, so long waits for it add up.
	var queued time.Duration
	every(ctx, scheduler.TickEvery, func() {
		asked := time.Now()
		g.schedule(func(now time.Time) {
			queued = min(max(queued+now.Sub(asked)-scheduler.TickEvery, 0), time.Second)
			lag := max(queued, g.cores.Lag(now))
			g.lag.Store(int64(lag))
			g.scheduler.Tick(now, lag)
		})
	})
}

// start hands a segment to the scheduler.
func (g *gateway) start(t *transcoding) {
	var trailer *segment.Trailer
	if t.source != nil {
		trailer = &t.source.Trailer
	}
	g.schedule(func(now time.Time) { g.scheduler.Submit(now, &t.Segment, t.input, trailer) })
}

func (g *gateway) end(t *transcoding, src *source, wanted bool) {
	g.schedule(func(now time.Time) {
		// If sound came first, the picture was not known until now.
		t.input, t.source, t.Width, t.Height = src.whole, src, src.expect.Info.Picture.Width, src.expect.Info.Picture.Height
		g.scheduler.End(now, &t.Segment, src.whole, &src.Trailer, wanted)
	})
}

func (g *gateway) abandon(t *transcoding) {
	g.schedule(func(now time.Time) { g.scheduler.Abandon(now, &t.Segment) })
}

// schedule runs an event under the lock, and carries out the scheduler's actions. Messages are only queued under
// the lock, which keeps them in order. They are encrypted and written after it.
func (g *gateway) schedule(event func(now time.Time)) {
	var sends [8]scheduler.Send
	g.mu.Lock()
	event(time.Now())
	actions := g.scheduler.Take(scheduler.Actions{Sends: sends[:0]})
	for _, send := range actions.Sends {
		send.Link.(*workerLink).HoldUntil(send.Expiry, send.Kind, send.Head, send.Payload)
	}
	g.mu.Unlock()

	for _, seg := range actions.Done {
		close(seg.Owner.(*transcoding).done)
	}
	for _, send := range actions.Sends {
		send.Link.(*workerLink).Flush()
	}
	for _, seg := range actions.Disputed {
		go g.recordDispute(seg)
	}
	for _, link := range actions.Aborts {
		link.(*workerLink).Abort()
	}
}

// review reports whether the scheduler has taken the segment back, to check some of its outputs.
func (g *gateway) review(t *transcoding, standard scheduler.Standard) (takenBack bool) {
	g.schedule(func(now time.Time) {
		if takenBack = g.scheduler.Review(now, &t.Segment, standard); takenBack {
			t.done = make(chan struct{})
		}
	})
	return takenBack
}

// feed passes on what has come of a source.
func (g *gateway) feed(t *transcoding, input segment.Prefix) {
	g.schedule(func(now time.Time) {
		t.input = input
		g.scheduler.Input(now, &t.Segment, input)
	})
}

func (g *gateway) damaged(t *transcoding) {
	g.schedule(func(now time.Time) { g.scheduler.Damaged(now, &t.Segment) })
}

func (g *gateway) listed(t *transcoding) {
	g.schedule(func(time.Time) { g.scheduler.Listed(&t.Segment) })
}

func (g *gateway) largestCapacity() work.CPU {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.scheduler.LargestCapacity()
}

func (g *gateway) fleetLoad() scheduler.Fleet {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.scheduler.Fleet()
}
