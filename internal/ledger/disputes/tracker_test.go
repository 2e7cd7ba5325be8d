package disputes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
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
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var network = proof.Key{1}

// A host is a ledger node, which is down while it has no store.
type host struct {
	dir   string
	store atomic.Pointer[Store]
	// fetches counts the calls for evidence, and pieces those that bring some.
	fetches, pieces atomic.Int64
	fetchTakes      time.Duration
	// paused leaves lists and calls for evidence unanswered.
	paused atomic.Bool
	// delay says how long a filing takes to come, if it is set.
	delay func(*pb.Dispute) time.Duration
	// leaderless has it refuse filings, as a ledger node does that cannot judge keys. They are all from the gateway "accuser".
	leaderless atomic.Bool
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
	if d.Evidence != nil {
		h.pieces.Add(1)
	}
	if h.delay != nil && !pace.Sleep(ctx, h.delay(d)) {
		return nil, ctx.Err()
	}
	if h.leaderless.Load() {
		h.store.Load().Hold(d, "accuser")
		return nil, errors.New("no leader")
	}
	return call(ctx, h, (*Store).FileDispute, d)
}

func (h *host) OfferEvidence(ctx context.Context, r *pb.OfferEvidenceRequest) (*pb.OfferEvidenceResponse, error) {
	return call(ctx, h, (*Store).OfferEvidence, r)
}

func (h *host) ListDisputes(ctx context.Context, r *pb.ListDisputesRequest) (*pb.ListDisputesResponse, error) {
	if h.paused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return call(ctx, h, (*Store).ListDisputes, r)
}

func (h *host) GetDispute(ctx context.Context, r *pb.GetDisputeRequest) (*pb.Dispute, error) {
	h.fetches.Add(1)
	if h.fetchTakes > 0 {
		time.Sleep(h.fetchTakes)
	}
	if h.paused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return call(ctx, h, (*Store).GetDispute, r)
}

func (h *host) start(t *testing.T) *Store {
	s, err := OpenStore(h.dir, network, func(uint64) bool { return true })
	require.NoError(t, err)
	h.store.Store(s)
	return s
}

// join starts a node that copies from the others, until it is stopped.
func (h *host) join(t *testing.T, hosts []*host) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	go h.start(t).Copy(ctx, nodesOf(func() []*host { return slices.DeleteFunc(slices.Clone(hosts), func(o *host) bool { return o == h }) }))
	return func() {
		cancel()
		h.store.Store(nil)
		synctest.Wait()
	}
}

func (h *host) address() string { return fmt.Sprintf("%p", h) }

func nodesOf(hosts func() []*host) Nodes {
	var known sync.Map
	return Nodes{
		Addresses: func() (all []string) {
			for _, h := range hosts() {
				known.Store(h.address(), h)
				all = append(all, h.address())
			}
			return all
		},
		Client: func(address string) api.DocketServiceClient {
			h, _ := known.Load(address)
			return h.(*host)
		},
	}
}

// follow starts a referee's tracker, which polls every node.
func follow(t *testing.T, hosts []*host, options ...func(*Config)) (*Tracker, context.CancelFunc) {
	config := Config{Network: network, Nodes: nodesOf(func() []*host { return hosts }), Polls: true, MaxBytes: 1 << 20}
	for _, option := range options {
		option(&config)
	}
	d := New(config)
	ctx, stop := context.WithCancel(t.Context())
	go d.Run(ctx, func(*View) {})
	if !config.Polls {
		go hearLeader(ctx, d, hosts)
	}
	return d, stop
}

// serve starts a gateway's tracker.
func serve(t *testing.T, hosts []*host, options ...func(*Config)) (*Tracker, context.CancelFunc) {
	return follow(t, hosts, append(options, func(c *Config) { c.Polls = false })...)
}

// hearLeader stands for a gateway's reads of the ledger. The first node that is up leads.
func hearLeader(ctx context.Context, d *Tracker, hosts []*host) {
	cursor := new(pb.DisputeCursor)
	pace.Repeat(ctx, askEvery, func() {
		for _, h := range hosts {
			if s := h.store.Load(); s != nil {
				s.HasCopied(nil) // A leader asks at each round.
				news := s.News(cursor)
				cursor = news.Cursor
				d.Hear(news)
				return
			}
		}
	})
}

// withOutbox reads a gateway's folder anew at each start.
func withOutbox(t *testing.T, disk *host) func(*Config) {
	return func(c *Config) { c.Outbox = disk.start(t) }
}

func requireHeard(t *testing.T, referee *Tracker, receipt *proof.Receipt, output string) {
	t.Helper()
	require.True(t, referee.View().Accused[receipt.Worker], "the dispute was lost")
	got, _, err := referee.Evidence(t.Context(), receipt)
	require.NoError(t, err)
	require.Equal(t, []string{"source", output}, []string{string(got.Source), string(got.WorkerOutput)})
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
		gateway, stop := serve(t, hosts)
		wrong, evidence := signed("wrong")
		right, others := signed("right")
		gateway.Accuse(wrong, proof.Key{}, proof.DefaultLadder(), evidence)
		gateway.Accuse(right, proof.Key{}, nil, others)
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

		hosts[1].join(t, hosts)
		s := hosts[1].store.Load()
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
	s.evidenceLimit = room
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
				s.records[proof.Sum(fmt.Append(nil, i))] = record{worker: proof.Key(proof.Sum(fmt.Append(nil, i))), ruling: Open, filedAt: time.Now()}
			}
		}
		gateway, _ := serve(t, hosts)
		receipt, evidence := signed("right")
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(refusedFor / 2)
		require.True(t, gateway.View().Accused[receipt.Worker])
		time.Sleep(refusedFor)
		require.Empty(t, gateway.View().Accused)
		require.True(t, gateway.View().Failed("news", receipt.Output))
	})
}

func TestADisputeOutlastsAGatewayThatIsKilledWhileItReachesNobody(t *testing.T) {
	for _, away := range []time.Duration{0, 2 * keptFor} { // Or its clock is wrong.
		synctest.Test(t, func(t *testing.T) {
			hosts, disk := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}, &host{dir: t.TempDir()}
			gateway, kill := serve(t, hosts, withOutbox(t, disk))
			receipt, evidence := signed("wrong")
			right, others := signed("right")
			gateway.Accuse(receipt, proof.Key{}, nil, evidence)
			gateway.Accuse(right, proof.Key{}, nil, others)
			gateway.Rule(right, Cleared)
			time.Sleep(time.Second)
			kill()
			time.Sleep(away)
			synctest.Wait()
			restarted, _ := serve(t, hosts, withOutbox(t, disk))
			require.True(t, restarted.View().Failed("news", receipt.Output), "it knows before it serves")
			for _, h := range hosts {
				h.start(t)
			}
			referee, _ := follow(t, hosts)
			time.Sleep(time.Minute)
			require.Equal(t, map[proof.Key]bool{receipt.Worker: true}, restarted.View().Accused)
			requireHeard(t, referee, receipt, "wrong")
			files, _ := os.ReadDir(disk.dir)
			require.Empty(t, files)
		})
	}
}

func TestUnfiledEvidenceIsOnTheDiskOrCountedAndBounded(t *testing.T) {
	for _, diskWorks := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			hosts, disk := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}, &host{dir: t.TempDir()}
			var held atomic.Int64
			gateway, _ := serve(t, hosts, withOutbox(t, disk), func(c *Config) {
				c.Holds, c.MaxBytes = func(bytes int) { held.Store(int64(bytes)) }, 2500
			})
			if !diskWorks {
				require.NoError(t, os.Remove(disk.dir))
			}
			output := strings.Repeat("x", 1000)
			var receipts []*proof.Receipt
			for range 10 {
				receipt, evidence := signed(output)
				gateway.Accuse(receipt, proof.Key{}, nil, evidence)
				receipts = append(receipts, receipt)
				time.Sleep(time.Second)
			}
			if diskWorks {
				require.Zero(t, held.Load())
			} else {
				require.EqualValues(t, len("source")+3*len(output), held.Load())
				receipts = receipts[:3]
			}
			hosts[0].start(t)
			hosts[1].start(t)
			time.Sleep(time.Second)
			require.Zero(t, held.Load(), "a node that is down holds nothing here")
			require.Len(t, gateway.View().Open, 10)
			for _, receipt := range receipts {
				requireHeard(t, gateway, receipt, output)
			}
		})
	}
}

func TestLargeEvidenceIsFiledOverASlowLineAndNoFilingBlocksTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &host{dir: t.TempDir(), delay: func(d *pb.Dispute) time.Duration {
			if string(d.Evidence.GetWorkerOutput()) == "never comes" {
				return keptFor
			}
			return time.Duration(len(d.Evidence.GetWorkerOutput())) * time.Second / 150_000
		}}
		node.start(t)
		gateway, _ := serve(t, []*host{node}, func(c *Config) { c.MaxBytes = 1 << 30 })
		large := strings.Repeat("x", 8<<20)
		var receipts []*proof.Receipt
		for _, output := range []string{"never comes", large, "wrong"} {
			receipt, evidence := signed(output)
			gateway.Accuse(receipt, proof.Key{}, nil, evidence)
			receipts = append(receipts, receipt)
		}
		referee, _ := follow(t, []*host{node})
		time.Sleep(2 * time.Minute)
		requireHeard(t, referee, receipts[1], large)
		requireHeard(t, referee, receipts[2], "wrong")
	})
}

func TestNodesThatAreAddedAreFiledWithAndHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		var named atomic.Int64
		named.Store(1)
		growing := func(c *Config) { c.Nodes = nodesOf(func() []*host { return all[:named.Load()] }) }
		gateway, _ := serve(t, nil, growing)
		referee, _ := follow(t, nil, growing)
		time.Sleep(time.Second)
		all[1].start(t)
		all[2].start(t)
		named.Store(3)
		receipt, evidence := signed("wrong")
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(time.Second)
		requireHeard(t, referee, receipt, "wrong")
	})
}

func TestEvidenceThatAMajorityDidNotKeepIsLostThoughANodeIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		hosts[0].start(t)
		hosts[1].start(t)
		referee, _ := follow(t, hosts)
		receipt, _ := signed("right")
		referee.Accuse(receipt, proof.Key{}, nil, nil)
		time.Sleep(time.Second)
		_, _, err := referee.Evidence(t.Context(), receipt)
		require.ErrorIs(t, err, ErrNoEvidence)
	})
}

func TestAnOpenDisputeOutlastsTheReplacementOfEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		var stops []func()
		for _, h := range hosts {
			stops = append(stops, h.join(t, hosts))
		}
		gateway, kill := serve(t, hosts)
		receipt, evidence := signed("wrong")
		barred, _ := signed("barred")
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		gateway.Rule(barred, Rejected)
		filed := time.Now()
		require.NoError(t, gateway.Flush(t.Context()))
		kill()
		for i, h := range hosts {
			time.Sleep(time.Minute)
			stops[i]()
			h.dir = t.TempDir()
			h.join(t, hosts)
		}
		referee, _ := follow(t, hosts)
		time.Sleep(time.Minute)
		requireHeard(t, referee, receipt, "wrong")
		require.True(t, referee.View().Failed("news", barred.Output))
		require.WithinDuration(t, filed, referee.View().Open[0].FiledAt, time.Second, "copies that were younger would keep it for ever")
		require.WithinDuration(t, filed, (&host{dir: hosts[2].dir}).start(t).records[proof.Sum(canon.Marshal(receipt))].filedAt, time.Second)
	})
}

func TestANodeHasCopiedOnlyOnceItMakesAMajorityWithItsSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		hosts[0].join(t, hosts)
		s, peers := hosts[0].store.Load(), []string{hosts[1].address(), hosts[2].address()}
		time.Sleep(time.Minute)
		require.False(t, s.HasCopied(peers))
		hosts[1].start(t)
		time.Sleep(time.Second)
		require.True(t, s.HasCopied(peers))
	})
}

func TestNodesThatLackDisputesDoNotVouchForEachOther(t *testing.T) {
	for _, late := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir(), fetchTakes: 10 * time.Second}}
			receipt, evidence := signed("wrong")
			require.NoError(t, hosts[2].start(t).file(&pb.Dispute{Receipt: canon.Marshal(receipt), Evidence: evidence}, time.Now()))
			holder := hosts[2].store.Swap(nil)
			hosts[1].start(t)
			hosts[0].join(t, hosts)
			hasCopied := func() bool { return hosts[0].store.Load().HasCopied([]string{hosts[1].address(), hosts[2].address()}) }
			time.Sleep(late)
			require.True(t, late == 0 || hasCopied(), "two nodes serve without the third")
			hosts[2].store.Store(holder)
			time.Sleep(5 * time.Second)
			require.False(t, hasCopied())
			time.Sleep(6 * time.Second)
			require.True(t, hasCopied())
		})
	}
}

func TestAPeerThatIsPausedInMidCopyHoldsANodeUpForOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir(), fetchTakes: time.Millisecond}}
		hosts[1].start(t)
		holder := hosts[2].start(t)
		var receipts []*proof.Receipt
		for range 20 {
			receipt, evidence := signed("wrong")
			require.NoError(t, holder.file(&pb.Dispute{Receipt: canon.Marshal(receipt), Evidence: evidence}, time.Now()))
			receipts = append(receipts, receipt)
		}
		hosts[0].join(t, hosts)
		time.Sleep(2500 * time.Microsecond)
		hosts[2].paused.Store(true)
		referee, _ := follow(t, hosts[:1])
		time.Sleep(evidenceTimeout + listTimeout + time.Second)
		require.True(t, hosts[0].store.Load().HasCopied([]string{hosts[1].address(), hosts[2].address()}), "two sound nodes of three do not serve")
		require.Len(t, referee.View().Open, len(receipts), "the claims had come with the list")

		hosts[2].paused.Store(false)
		time.Sleep(2 * listTimeout)
		for _, receipt := range receipts {
			requireHeard(t, referee, receipt, "wrong")
		}
	})
}

func TestEvidenceThatAPeerCannotGiveHoldsUpNothingElse(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"unreadable": func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
		"torn":       func(path string) error { return os.Truncate(path, 100) },
		"rotten": func(path string) error {
			data, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, bytes.Replace(data, []byte("spoiled"), []byte("SPOILED"), 1), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}}
				peer := hosts[0].start(t)
				var receipts []*proof.Receipt
				for _, output := range []string{"spoiled", "wrong", "wrong", "wrong"} {
					receipt, evidence := signed(output)
					require.NoError(t, peer.file(&pb.Dispute{Receipt: canon.Marshal(receipt), Evidence: evidence}, time.Now()))
					receipts = append(receipts, receipt)
				}
				require.NoError(t, spoil(peer.path(proof.Sum(canon.Marshal(receipts[0])), evidenceSuffix)))
				hosts[1].join(t, hosts)
				referee, _ := follow(t, hosts[1:])
				time.Sleep(5 * time.Second)
				require.True(t, hosts[1].store.Load().HasCopied([]string{hosts[0].address()}))
				require.Len(t, referee.View().Open, len(receipts))
				for _, receipt := range receipts[1:] {
					requireHeard(t, referee, receipt, "wrong")
				}
			})
		})
	}
}

func TestANodeWithNoRoomFetchesEvidenceOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roomy, full := &host{dir: t.TempDir()}, (&host{dir: t.TempDir()}).start(t)
		full.fits = func(uint64) bool { return false }
		receipt, evidence := signed("wrong")
		require.NoError(t, roomy.start(t).file(&pb.Dispute{Receipt: canon.Marshal(receipt), Evidence: evidence}, time.Now()))
		go roomy.store.Load().Run(t.Context(), func(string) bool { return false })
		go full.Copy(t.Context(), nodesOf(func() []*host { return []*host{roomy} }))
		time.Sleep(10 * sweepEvery)
		require.True(t, full.Accused()[receipt.Worker])
		require.EqualValues(t, 1, roomy.fetches.Load())
	})
}

func TestEvidenceThatAnotherRefereeHasRuledOnIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &host{dir: t.TempDir()}
		node.start(t)
		first, _ := follow(t, []*host{node})
		second, _ := follow(t, []*host{node})
		receipt, evidence := signed("right")
		first.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(time.Minute)
		first.Rule(receipt, Cleared)
		require.NoError(t, first.Flush(t.Context()))
		_, _, err := second.Evidence(t.Context(), receipt)
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrNoEvidence, "it would be closed unheard, and its bytes barred")
	})
}
