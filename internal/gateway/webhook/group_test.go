package webhook_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

// A group is a real playlist machine, with no replicas.
type group struct {
	t        *testing.T
	mu       sync.Mutex
	machine  *playlist.Machine
	born     time.Time
	nonces   byte
	gateways uint64
	// restored is set from a restore until the gateways have started afresh.
	restored, down atomic.Bool
}

func newGroup(t *testing.T) *group {
	return &group{t: t, machine: playlist.NewMachine(), born: time.Now()}
}

func (g *group) apply(cmd playlist.Command) playlist.Result {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.Apply(&playlist.Batch{
		Elapsed: playlist.Time(0).Add(time.Since(g.born)), Date: uint64(time.Now().UnixMilli()), Commands: []playlist.Command{cmd},
	}).Results[0]
}

// broadcast has a segment for each letter, which is a gap if that is g.
func (g *group) broadcast(channel, segments string) {
	g.nonces++
	b := g.apply(playlist.Command{Op: playlist.OpStart, Channel: channel, Nonce: [16]byte{g.nonces}, Ladder: proof.DefaultLadder(), Announce: playlist.AnnounceAll}).Broadcast
	for _, letter := range segments {
		decide := playlist.Command{
			Op: playlist.OpDecide, Channel: channel, Broadcast: b.Number, Position: b.Next, Source: proof.Hash{1}, DurationMs: 2000,
			Ingested: playlist.Reading{Clock: 1}, Until: playlist.Time(0).Add(time.Since(g.born) + time.Minute),
		}
		if b.Next++; letter != 'g' {
			decide.Listing.Renditions = []playlist.Rendition{{Name: "240p"}}
		}
		require.Zero(g.t, g.apply(decide).Refusal)
	}
	require.Zero(g.t, g.apply(playlist.Command{Op: playlist.OpEnd, Channel: channel, Broadcast: b.Number, Position: b.Next}).Refusal)
}

// A link is one gateway's to the group.
type link struct {
	*group
	clock uint64
}

func (l link) Collect(_ context.Context, round playlist.Round) (playlist.Result, error) {
	if l.down.Load() {
		return playlist.Result{}, errors.New("the group is down")
	}
	return l.apply(playlist.Command{Op: playlist.OpCollect, Round: &round, Ingested: playlist.Reading{Clock: l.clock}}), nil
}

func (l link) Report(_ context.Context, subject string, report playlist.Report) error {
	l.apply(playlist.Command{Op: playlist.OpReport, Channel: subject, Report: &report})
	return nil
}

func (l link) Announce(context.Context) error {
	l.apply(playlist.Command{Op: playlist.OpAnnounce})
	return nil
}

func (link) Clock(string) playlist.Time { return 0 }

// gateway runs one until the test ends, or kill is called.
func (g *group) gateway(url string) (events *webhook.Events, kill func()) {
	g.gateways++
	events, l := webhook.NewEvents(endpoint(g.t, url), "one"), link{g, g.gateways}
	ctx, cancel := context.WithCancel(g.t.Context())
	var running sync.WaitGroup
	running.Go(func() { events.Run(ctx, l) })
	running.Go(func() { events.Relay(ctx, l, func(context.Context) bool { return !g.restored.Load() }) })
	g.t.Cleanup(running.Wait)
	return events, func() {
		cancel()
		running.Wait()
	}
}
