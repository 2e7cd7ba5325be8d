package gateway

import (
	"context"

	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// This file only forwards to the fleet, and goes once its callers use that directly.

type fleetState struct {
	fleet      *fleet.Fleet
	lag        loader[int64]
	hasWorkers loader[bool]
}

type loader[T any] func() T

func (l loader[T]) Load() T { return l() }

var _, _, _ = every, (*transcoding).maxBytes, transcoding{}.declined

func (g *gateway) openFleet() {
	g.fleet = fleet.New(fleet.Config{
		Network: g.network.Key, Name: g.id.Certificate.Name, Incarnation: &g.incarnation, Rules: g.rules,
		Registry: g.registry, Ledger: g.ledger, Events: g.events, Lag: g.cores.Lag,
	})
	g.lag, g.hasWorkers = func() int64 { return int64(g.fleet.Load().Lag) }, g.fleet.HasWorkers
}

func (g *gateway) fleetLoops() []func(context.Context)  { return []func(context.Context){g.fleet.Run} }
func (g *gateway) updateFleet(update registry.Update)   { g.fleet.Apply(update) }
func (g *gateway) callRoll()                            {}
func (g *gateway) hearsWorkers() bool                   { return g.fleet.HearsWorkers() }
func (g *gateway) largestCapacity() work.CPU            { return g.fleet.Load().Largest }
func (g *gateway) fleetLoad() scheduler.Fleet           { return g.fleet.Load().Fleet }
func (g *gateway) buyAhead(c *registry.Channel)         { g.fleet.BuyAhead(c.Account, c.Ladder) }
func (g *gateway) closeBooks(ctx context.Context) error { return g.fleet.CloseBooks(ctx) }
func (g *gateway) abandon(t *transcoding)               { g.fleet.Abandon(t.posted()) }
func (g *gateway) damaged(t *transcoding)               { g.fleet.Damaged(t.posted()) }
func (g *gateway) listed(t *transcoding)                { g.fleet.Listed(t.posted()) }

func (g *gateway) serveWorker(ctx context.Context, conn *transport.Conn) error {
	return g.fleet.Protocol().Serve(ctx, conn)
}

func (g *gateway) admit(ctx context.Context, t *transcoding, basis work.Basis) (release func(), err error) {
	return g.fleet.Fund(ctx, t.Account, t.Ladder, basis)
}

func (g *gateway) awaitLodged(ctx context.Context, jobs []proof.Hash) error {
	return g.fleet.AwaitLodged(ctx, jobs)
}

func (t *transcoding) posted() *fleet.Segment { return t.Owner.(*fleet.Segment) }

func (src *source) posted() *fleet.Source {
	if src == nil {
		return nil
	}
	return &fleet.Source{Trailer: src.Trailer, Whole: src.whole, Digest: src.digest, Expect: src.expect}
}

func (t *transcoding) collect() {
	seg := t.posted()
	<-seg.Done()
	t.Outputs, t.Tickets = seg.Outputs, seg.Tickets
	close(t.done)
}

func (g *gateway) start(t *transcoding) {
	own := t.Segment
	t.Owner = &fleet.Segment{Segment: own, Outline: t.outline, Disputed: func() { g.recordDispute(&own) }}
	g.fleet.Start(t.posted(), t.input, t.source.posted())
	go t.collect()
}

func (g *gateway) feed(t *transcoding, input segment.Prefix) {
	t.input = input
	g.fleet.Feed(t.posted(), input)
}

func (g *gateway) end(t *transcoding, src *source, wanted bool) {
	t.input, t.source, t.Width, t.Height = src.whole, src, src.expect.Info.Picture.Width, src.expect.Info.Picture.Height
	g.fleet.End(t.posted(), src.posted(), wanted)
}

func (g *gateway) review(t *transcoding, standard scheduler.Standard) (takenBack bool) {
	if takenBack = g.fleet.Review(t.posted(), standard); takenBack {
		t.done = make(chan struct{})
		go t.collect()
	}
	return takenBack
}
