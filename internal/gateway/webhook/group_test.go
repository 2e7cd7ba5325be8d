package webhook_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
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
	// creation is that of its broadcasts, and labels are its gateways'.
	creation playview.Creation
	labels   []webhook.Labels
	// restored is set from a restore until the gateways have started afresh.
	restored, down atomic.Bool
}

func newGroup(t *testing.T) *group {
	return &group{t: t, machine: playlist.NewMachine(), born: time.Now()}
}

func (g *group) apply(cmd *pb.Command) playlist.Result {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.Apply(&pb.Batch{
		Elapsed: uint64(time.Since(g.born).Milliseconds()), UnixMs: uint64(time.Now().UnixMilli()), Commands: []*pb.Command{cmd},
	}).Results[0]
}

// broadcast has a segment for each letter, which is a gap if that is g.
func (g *group) broadcast(channel, segments string) {
	g.nonces++
	start := &pb.Start{Nonce: bytes.Repeat([]byte{g.nonces}, 16), Ladder: playview.LadderProto(proof.DefaultLadder()), Announce: uint32(playlist.AnnounceAll)}
	start.Creation = g.creation.Proto()
	b := g.apply(&pb.Command{Channel: channel, Op: &pb.Command_Start{Start: start}}).Broadcast
	for _, letter := range segments {
		decide := &pb.Decide{
			Segment: &pb.Segment{Broadcast: b.Number, Position: uint64(b.Next), Digest: (&proof.Hash{1})[:], DurationMs: 2000},
			Until:   uint64((time.Since(g.born) + time.Minute).Milliseconds()),
		}
		if b.Next++; letter != 'g' {
			decide.Listing = &pb.Listing{Renditions: []*pb.Rendition{{Name: "240p"}}}
		}
		require.Zero(g.t, g.apply(&pb.Command{Channel: channel, Clock: 1, Op: &pb.Command_Decide{Decide: decide}}).Refusal)
	}
	require.Zero(g.t, g.apply(&pb.Command{Channel: channel, Op: &pb.Command_End{End: &pb.End{Broadcast: b.Number, Next: uint64(b.Next)}}}).Refusal)
}

// A link is one gateway's to the group.
type link struct {
	*group
	clock uint64
}

func (l link) Collect(_ context.Context, round outbox.Round) (playlist.Result, error) {
	if l.down.Load() {
		return playlist.Result{}, errors.New("the group is down")
	}
	return l.apply(&pb.Command{Clock: l.clock, Op: &pb.Command_Collect{Collect: round.Proto()}}), nil
}

func (l link) Report(_ context.Context, subject string, report outbox.Report) error {
	l.apply(&pb.Command{Channel: subject, Op: &pb.Command_Report{Report: report.Proto()}})
	return nil
}

func (l link) Announce(context.Context) error {
	l.apply(&pb.Command{Op: &pb.Command_Announce{Announce: &pb.Announce{}}})
	return nil
}

func (link) Clock(string) playview.Time { return 0 }

// gateway runs one until the test ends, or kill is called.
func (g *group) gateway(url string) (events *webhook.Events, kill func()) {
	g.gateways++
	events, l := webhook.NewEvents(endpoint(g.t, url), "one"), link{g, g.gateways}
	events.Labels = g.labels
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
