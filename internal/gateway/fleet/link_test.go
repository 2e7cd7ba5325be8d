package fleet

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

type freePayer struct{}

func (freePayer) Issue(_ string, _ bool, price ticket.Amount, _ proof.Key, _ proof.Hash) *work.Pay {
	return &work.Pay{Ticket: ticket.Ticket{Slice: ticket.Slice{Size: price}}}
}
func (freePayer) Void(*work.Pay, ticket.Amount, v1.Tally_Cause) {}

func (freePayer) Voided(*ticket.Ticket) (pending, stands bool) { return false, false }

// A rig is a fleet with no ledger, whose workers link over loopback and are not vetted.
type rig struct {
	*Fleet
	address string
	linked  chan *link
}

func newRig(t testing.TB) *rig {
	tier.System(t)
	network := proof.NewSigner()
	ledger := client.New(&identity.Network{Key: network.Key()}, identity.New())
	tracker := disputes.New(disputes.Config{Network: network.Key(), Nodes: disputes.Nodes{Addresses: ledger.Nodes}})
	r := &rig{Fleet: New(Config{Network: network.Key(), Incarnation: identity.New(), Ledger: ledger, DisputeTracker: tracker}), linked: make(chan *link)}
	r.scheduler = scheduler.New(freePayer{}, secretRandom())
	r.scheduler.Fresh(time.Now().Add(time.Hour))
	listener, err := transport.Listen("127.0.0.1:0")
	require.NoError(t, err)
	r.address = listener.Addr().String()
	serve := func(ctx context.Context, conn *transport.Conn) error {
		l := r.newLink(conn, "", work.Process{})
		l.chatter.SetLimit(rate.Inf)
		assert.NoError(t, conn.LimitUnsent())
		r.ask(func() {
			l.worker = r.scheduler.Connect(scheduler.Member{Key: l.key, Operator: l.key.String()}, false, l)
		})
		r.linked <- l
		return l.run(ctx)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { r.takeTurns(t.Context()) })
	running.Go(func() {
		config := identity.Issue(network, proof.RoleGateway, "gateway").ServerTLS(network.Key())
		_ = transport.Serve(t.Context(), listener, config, nil, transport.Protocol{Name: work.Protocol, Limits: work.Limits, Serve: serve})
	})
	return r
}

func (r *rig) dial(t testing.TB, id *identity.Identity) (*transport.Conn, *link) {
	conn, err := transport.Dial(t.Context(), r.address, id.ClientTLS(r.config.Network, proof.RoleGateway, work.Protocol), work.Limits)
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return conn, <-r.linked
}

func TestLinkIsReadWhileTheSchedulerIsBusyAndCaughtUpOnlyOnceThatHasHeardAll(t *testing.T) {
	r := newRig(t)
	conn, l := r.dial(t, identity.New())
	var asOf time.Time
	var read, early bool
	r.ask(func() {
		for range 100 {
			_ = conn.Send(work.KindHeartbeat, &work.Load{})
		}
		for limit := time.Now().Add(10 * time.Second); !read && time.Now().Before(limit); time.Sleep(time.Millisecond) {
			asOf = time.Now()
			read = l.posted.Load() >= 100 && l.Conn.CaughtUp(asOf)
		}
		early = l.CaughtUp(asOf)
	})
	require.True(t, read, "the reader waited for the scheduler")
	require.False(t, early, "its messages were still in the mailbox")

	// A worker that always has a message in the mailbox does not put that off.
	require.Eventually(t, func() (caughtUp bool) {
		r.ask(func() {
			l.leave(func() {})
			caughtUp = l.CaughtUp(asOf)
		})
		return caughtUp
	}, 10*time.Second, time.Millisecond)
}

// replay answers each chunk with its share of outputs that were made beforehand.
func replay(conn *transport.Conn, id *identity.Identity, network proof.Key, src *Source, outputs map[proof.Profile][]byte) {
	load, hashes := work.Load{Capacity: 1000 * work.Core, Credit: 1000 * work.Core}, map[proof.Profile]proof.Hash{}
	for profile, output := range outputs {
		hashes[profile] = proof.Sum(output)
	}
	attempts, sentMs := map[work.TaskID]*work.Assign{}, map[work.TaskID]int{}
	for frame, err := (transport.Frame{Kind: work.KindPing}), error(nil); err == nil; frame, err = conn.Next() {
		var assign work.Assign
		var chunk work.Chunk
		var trailer work.Trailer
		switch {
		case frame.Kind == work.KindAssign && frame.Decode(&assign) == nil:
			attempts[assign.Tasks[0].ID] = &assign
		case frame.Kind == work.KindChunk && frame.Decode(&chunk) == nil:
			progress, payload := work.Progress{Load: load, Attempt: chunk.Attempt, Ms: chunk.Ms}, [][]byte(nil)
			for _, task := range attempts[chunk.Attempt].Tasks {
				output := outputs[task.Profile]
				part := output[len(output)*sentMs[chunk.Attempt]/2000 : len(output)*int(chunk.Ms)/2000]
				progress.Pieces, payload = append(progress.Pieces, work.Piece{Task: task.ID, Bytes: uint32(len(part))}), append(payload, part)
			}
			sentMs[chunk.Attempt] = int(chunk.Ms)
			_ = conn.Send(work.KindProgress, &progress, payload...)
		case frame.Kind == work.KindTrailer && frame.Decode(&trailer) == nil:
			a := attempts[trailer.Attempt]
			for _, task := range a.Tasks {
				receipt := proof.Receipt{
					Job: work.JobOf(&a.Header, src.Digest, task.Profile, ""), Ticket: proof.Digest(network, &task.Pay.Ticket), Output: hashes[task.Profile], Worker: id.Key(),
				}
				id.Sign(network, &receipt)
				output := outputs[task.Profile]
				conn.Hold(work.KindResult, &work.Result{Load: load, ID: task.ID, Receipt: receipt}, output[len(output)*sentMs[trailer.Attempt]/2000:])
			}
			conn.Flush()
			delete(attempts, trailer.Attempt)
			delete(sentMs, trailer.Attempt)
		default:
			_ = conn.Send(work.KindHeartbeat, &load)
		}
	}
}

// BenchmarkLinks takes segments of ten chunks through the mailbox, the scheduler, TLS and the checks of their outputs.
// It includes the workers' end of each link, and their signatures.
func BenchmarkLinks(b *testing.B) {
	for _, bytes := range []int{8 << 10, 1_500_000} {
		data, frames := filler.Source(1, 1, bytes, 2000)
		statement := proof.Source{Hash: proof.Sum(data), DurationMs: 2000, Frames: frames}
		expect, err := engine.Expect(engine.Builtin, &statement, data)
		require.NoError(b, err)
		header, builtin, outputs := statement.Header(), must(engine.New(&identity.Network{Engine: engine.Builtin})), map[proof.Profile][]byte{}
		outline := must(engine.Begin(engine.Builtin, &header, data))
		for _, profile := range proof.DefaultLadder() {
			outputs[profile] = must(engine.Run(b.Context(), builtin, expect, profile))
		}
		for _, workers := range []int{2, 64} {
			b.Run(fmt.Sprintf("%d bytes, %d workers", bytes, workers), func(b *testing.B) {
				r := newRig(b)
				whole := Source{Trailer: segment.Trailer{Source: statement}, Whole: segment.Prefix{Data: data, Frames: frames, Ms: 2000}, Expect: expect}
				for range workers {
					id := identity.New()
					conn, _ := r.dial(b, id)
					go replay(conn, id, r.config.Network, &whole, outputs)
				}
				b.SetBytes(int64(bytes))
				b.ResetTimer()
				b.RunParallel(func(pb *testing.PB) {
					for pb.Next() {
						request := scheduler.Request{Header: &header, Width: outline.Width, Height: outline.Height, Ladder: proof.DefaultLadder()}
						seg := r.Start(request, outline, Input{Prefix: segment.Prefix{Data: data[:len(data)/10], Frames: frames / 10, Ms: 200}}, nil, nil)
						for n := 2; n < 10; n++ {
							r.Feed(seg, Input{Prefix: segment.Prefix{Data: data[:len(data)*n/10], Frames: frames * uint32(n) / 10, Ms: 200 * uint32(n)}})
						}
						src := whole
						src.Ingested = time.Now()
						r.Feed(seg, Input{Prefix: src.Whole, Source: &src})
						if result := <-seg.Done(); len(result.Outputs) < len(request.Ladder) {
							b.Errorf("a segment has %d outputs: %+v", len(result.Outputs), result.Attempts)
						}
					}
				})
			})
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A worker whose line has backed up reads nothing of the segments that were given up, or that lost their lease, meanwhile.
func TestNothingExpiredLeavesALinkThatHasBackedUp(t *testing.T) {
	r := newRig(t)
	conn, l := r.dial(t, identity.New())
	var lost atomic.Bool
	var assigned []proof.Position
	readTo := func(last proof.Position) {
		for frame, err := conn.Next(); assert.NoError(t, err); frame, err = conn.Next() {
			if assign := new(work.Assign); frame.Kind == work.KindAssign && frame.Decode(assign) == nil {
				if assigned = append(assigned, assign.Header.Position); assign.Header.Position == last {
					return
				}
			}
		}
	}
	// All of it is one turn, so that no timeout can come between.
	r.ask(func() {
		now := time.Now().Add(time.Minute)
		r.scheduler.At(now)
		r.scheduler.Heard(now, l.worker, work.Load{Capacity: 100 * work.Core, Credit: 100 * work.Core})
		segments := make([]*scheduler.Segment, 4)
		for i := range segments {
			segments[i] = scheduler.NewSegment(scheduler.Request{
				Header: &proof.Header{Position: proof.Position(i), NominalMs: 2000}, Ladder: proof.DefaultLadder(),
				Owner: &Segment{results: make(chan scheduler.Result, 1)}, MayBuy: func() bool { return i != 2 || !lost.Load() },
			})
			r.scheduler.Submit(segments[i], scheduler.Input{Prefix: segment.Prefix{Data: make([]byte, 16<<20)}})
		}
		r.wakeWriters()
		readTo(0)
		lost.Store(true)
		r.scheduler.Abandon(segments[1])
		readTo(3)
	})
	require.Equal(t, []proof.Position{0, 3}, assigned)
}
