package docket

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var network = proof.Key{1}

// A host is a ledger node, which is down while it has no store.
type host struct {
	dir   string
	store atomic.Pointer[Store]
}

func call[Request, Reply any](ctx context.Context, h *host, method func(*Store, context.Context, Request) (Reply, error), request Request) (none Reply, _ error) {
	if s := h.store.Load(); s != nil {
		reply, err := method(s, ctx, request)
		if refusal := new(money.Refusal); errors.As(err, &refusal) {
			err = connect.NewError(refusal.Reason.Code(), err)
		}
		return reply, err
	}
	return none, errors.New("down")
}

func (h *host) FileDispute(ctx context.Context, d *pb.Dispute) (*pb.FileDisputeResponse, error) {
	return call(ctx, h, (*Store).FileDispute, d)
}

func (h *host) ListDisputes(ctx context.Context, r *pb.ListDisputesRequest) (*pb.ListDisputesResponse, error) {
	return call(ctx, h, (*Store).ListDisputes, r)
}

func (h *host) GetDispute(ctx context.Context, r *pb.GetDisputeRequest) (*pb.Dispute, error) {
	return call(ctx, h, (*Store).GetDispute, r)
}

func (h *host) start(t *testing.T) *Store {
	s, err := OpenStore(h.dir, network, func(uint64) bool { return true })
	require.NoError(t, err)
	h.store.Store(s)
	return s
}

func follow(t *testing.T, hosts []*host) (*Docket, context.CancelFunc) {
	d := New(network, []api.DocketServiceClient{hosts[0], hosts[1], hosts[2]})
	ctx, stop := context.WithCancel(t.Context())
	go d.Run(ctx, func(*View) {})
	return d, stop
}

func signed(output string) (*proof.Receipt, *pb.Evidence) {
	return signedBy(identity.New(), output)
}

func signedBy(worker *identity.Identity, output string) (*proof.Receipt, *pb.Evidence) {
	statement := &proof.Source{Channel: "news", Hash: proof.Sum([]byte("source")), DurationMs: 2000}
	receipt := &proof.Receipt{Job: proof.Job{Channel: "news", Source: proof.Digest(network, statement)}, Output: proof.Sum([]byte(output)), Worker: worker.Key()}
	worker.Sign(network, receipt)
	return receipt, &pb.Evidence{SourceStatement: canon.Marshal(statement), Source: []byte("source"), WorkerOutput: []byte(output)}
}

func TestADisputeOutlastsItsGatewayAndEveryNodesRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		gateway, stop := follow(t, hosts)
		wrong, evidence := signed("wrong")
		right, others := signed("right")
		gateway.Accuse(wrong, proof.DefaultLadder(), evidence)
		gateway.Accuse(right, nil, others)
		time.Sleep(time.Hour)
		require.True(t, gateway.View().Failed("news", wrong.Output), "it knows of its own while the ledger is down")
		hosts[0].start(t)
		hosts[1].start(t)
		require.NoError(t, gateway.Flush(t.Context()))
		stop()

		// One node missed it, one loses its disk, and one restarts.
		require.NoError(t, os.RemoveAll(hosts[0].dir))
		for _, h := range hosts {
			h.start(t)
		}
		referee, _ := follow(t, hosts)
		other, _ := follow(t, hosts)
		time.Sleep(time.Second)
		require.Equal(t, map[proof.Key]bool{wrong.Worker: true, right.Worker: true}, other.View().Accused)
		got, beside, err := referee.Evidence(t.Context(), wrong)
		require.NoError(t, err)
		require.Equal(t, []any{"source", "wrong", proof.DefaultLadder()}, []any{string(got.Source), string(got.WorkerOutput), beside})

		// The only node that has them as open misses the rulings.
		hosts[1].store.Store(nil)
		referee.Rule(wrong, Rejected)
		referee.Rule(right, Cleared)
		time.Sleep(time.Second)
		view := other.View()
		require.Empty(t, view.Accused)
		require.Equal(t, []bool{true, false, false}, []bool{view.Failed("news", wrong.Output), view.Failed("news", right.Output), view.Failed("sport", wrong.Output)})

		s := hosts[1].start(t)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Zero(t, s.evidenceBytes)
		for _, h := range hosts {
			h.store.Load().sweep(time.Now().Add(keptFor))
			files, _ := os.ReadDir(h.dir)
			require.Empty(t, files)
		}
		time.Sleep(time.Second)
		require.False(t, other.View().Failed("news", wrong.Output))
	})
}

func TestANodeRefusesWhatTheWorkerDidNotSignForAndKeepsARuling(t *testing.T) {
	s := (&host{dir: t.TempDir()}).start(t)
	receipt, evidence := signed("wrong")
	file := func(r *proof.Receipt, ruling pb.Dispute_Ruling, e *pb.Evidence) error {
		_, err := s.FileDispute(t.Context(), &pb.Dispute{Receipt: canon.Marshal(r), Ruling: ruling, Evidence: e})
		return err
	}
	framed := *receipt
	framed.Output[0]++
	require.ErrorContains(t, file(&framed, Open, nil), "not signed")
	require.ErrorContains(t, file(receipt, Open, &pb.Evidence{SourceStatement: evidence.SourceStatement, Source: []byte("other")}), "source")
	require.NoError(t, file(receipt, Rejected, nil))
	require.NoError(t, file(receipt, Open, evidence))
	list, err := s.ListDisputes(t.Context(), new(pb.ListDisputesRequest))
	require.NoError(t, err)
	require.Len(t, list.Disputes, 1)
	require.Equal(t, Rejected, list.Disputes[0].Ruling)
	require.Zero(t, s.evidenceBytes)
}

func TestOneWorkersEvidenceDoesNotCrowdOutAnothers(t *testing.T) {
	s := (&host{dir: t.TempDir()}).start(t)
	file := func(worker *identity.Identity, output string) (kept func() bool) {
		receipt, evidence := signedBy(worker, output)
		_, _ = s.FileDispute(t.Context(), &pb.Dispute{Receipt: canon.Marshal(receipt), Ruling: Open, Evidence: evidence})
		return func() bool {
			_, err := s.GetDispute(t.Context(), &pb.GetDisputeRequest{Receipt: canon.Marshal(receipt)})
			return err == nil
		}
	}
	busy := identity.New()
	oldest := file(busy, "0")
	room := 5 * s.evidenceBytes
	s.fits = func(size uint64) bool { return s.evidenceBytes+size <= room }
	for i := range 8 {
		file(busy, fmt.Sprint(i+1))
	}
	require.True(t, file(identity.New(), "a")())
	require.False(t, file(busy, "b")())
	require.True(t, oldest())
	require.Equal(t, room, s.evidenceBytes)
}

func TestEvidenceIsLostOnlyIfEveryNodeSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		referee, _ := follow(t, hosts)
		receipt, _ := signed("wrong")
		for i, h := range hosts {
			h.start(t)
			_, _, err := referee.Evidence(t.Context(), receipt)
			require.Equal(t, i == 2, errors.Is(err, ErrNoEvidence))
		}
	})
}

func TestADisputeThatEveryNodeRefusesAccusesNobodyForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		for _, h := range hosts {
			s := h.start(t)
			for i := range maxDisputes {
				s.records[proof.Sum(fmt.Append(nil, i))] = record{ruling: Open, filedAt: time.Now()}
			}
		}
		gateway, _ := follow(t, hosts)
		receipt, evidence := signed("right")
		gateway.Accuse(receipt, nil, evidence)
		time.Sleep(refusedFor / 2)
		require.True(t, gateway.View().Accused[receipt.Worker])
		time.Sleep(refusedFor)
		require.Empty(t, gateway.View().Accused)
		require.True(t, gateway.View().Failed("news", receipt.Output))
	})
}

// A gateway has no disk. See journal/evidence-lost.md.
func TestADisputeOutlastsAGatewayThatIsKilledWhileItReachesNobody(t *testing.T) {
	const symptom = "the dispute was lost"
	if knownbug.Fails(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		gateway, kill := follow(t, hosts)
		receipt, evidence := signed("wrong")
		gateway.Accuse(receipt, nil, evidence)
		time.Sleep(time.Second)
		kill()
		synctest.Wait()
		for _, h := range hosts {
			h.start(t)
		}
		restarted, _ := follow(t, hosts)
		time.Sleep(time.Minute)
		require.True(t, restarted.View().Accused[receipt.Worker], symptom)
	})
}

func TestEvidenceThatAMajorityDidNotKeepIsLostThoughANodeIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		hosts[0].start(t)
		hosts[1].start(t)
		referee, _ := follow(t, hosts)
		receipt, _ := signed("right")
		referee.Accuse(receipt, nil, nil)
		time.Sleep(time.Second)
		_, _, err := referee.Evidence(t.Context(), receipt)
		require.ErrorIs(t, err, ErrNoEvidence)
	})
}

// Nodes do not copy disputes from each other. See journal/evidence-lost.md.
func TestAnOpenDisputeOutlastsTheReplacementOfEveryNode(t *testing.T) {
	const symptom = "the dispute was lost"
	if knownbug.Fails(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		for _, h := range hosts {
			h.start(t)
		}
		gateway, _ := follow(t, hosts)
		receipt, evidence := signed("wrong")
		gateway.Accuse(receipt, nil, evidence)
		for _, h := range hosts {
			time.Sleep(time.Minute)
			h.dir = t.TempDir()
			h.start(t)
		}
		referee, _ := follow(t, hosts)
		time.Sleep(time.Minute)
		require.True(t, referee.View().Accused[receipt.Worker], symptom)
	})
}
