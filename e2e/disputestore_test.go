package e2e

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// One output fails its check while no referee runs, and its gateway dies.
func TestAFailedCheckOutlastsItsGatewayAndBindsTheSameBytesInAnotherBroadcast(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 3, Workers: 2, Rules: checkingAll()})
	referee, cheat, checker := n.Referees[0], n.Workers[0], n.Workers[1]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	corrupt := func(cfg *worker.Config) {
		cfg.Engine = wrongEngine{honest, new(atomic.Int64)}
		cfg.WrapLedger = func(l worker.Ledger) worker.Ledger { return &deafLedger{Ledger: l} }
	}
	n.impersonate(cheat, corrupt)
	referee.Kill()
	source, frames := filler.Source(rand.Uint64(), 0, 4<<10, 2000)
	first := n.broadcaster("news", n.Gateways[0])
	eventually(t, "both workers at every gateway", func() bool {
		return n.metric(n.Gateways[0], "workers")+n.metric(n.Gateways[1], "workers") == 4
	})
	require.Equal(t, push.Gap, first.push(first.cut(source, frames)).outcome)
	n.Gateways[0].Kill()

	// Two colluders now make the same bytes, at a new position, and pass each other's check.
	n.impersonate(checker, corrupt)
	second := n.broadcasterOf(first.account, n.Gateways[1])
	require.Equal(t, push.Gap, second.push(second.cut(source, frames)).outcome)
	n.Gateways[1].Kill()

	require.NoError(t, referee.Start())
	eventually(t, "a ruling on every dispute", func() bool { return n.metric(n.Gateways[2], "open_disputes") == 0 })
	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
	convictions := n.inspect().Convictions
	require.Len(t, convictions, 1)
	require.Equal(t, cheat.Key[:], convictions[0].Worker)
	eventually(t, "its evidence", func() bool {
		files, _ := filepath.Glob(filepath.Join(n.Ledgers[0].DataDir(), "evidence", "*"))
		return len(files) == 3
	})
}

// A hearingEngine holds a referee's runs of disputes back, and no others.
type hearingEngine struct{ *heldEngine }

func (e hearingEngine) Start(h *proof.Header, renditions []engine.Rendition, progress engine.Progress) engine.Transcoder {
	if len(worker.OfferOf(renditions[0].Ctx).Task.Claims) == 0 {
		return e.Engine.Start(h, renditions, progress)
	}
	return e.heldEngine.Start(h, renditions, progress)
}

// The ledger has the claims, and is sent no evidence while the referee has that.
func TestARefereeEndsTheDisputeOfAGatewayThatIsLostDuringTheHearing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: 2, Rules: checkingAll()})
	cheat, lost := n.Workers[0], n.Gateways[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	held := &heldEngine{Engine: honest}
	hearing := held.hold("news")
	n.impersonate(n.Referees[0], func(cfg *worker.Config) { cfg.Engine = hearingEngine{held} })
	n.impersonate(cheat, func(cfg *worker.Config) { cfg.Engine = wrongEngine{honest, new(atomic.Int64)} })
	b := n.broadcaster("news", lost)
	eventually(t, "both workers", func() bool { return n.metric(lost, "workers") == 2 })
	var flight sync.WaitGroup
	defer flight.Wait()
	flight.Go(func() { b.push(b.next()) })
	<-hearing.reached
	lost.Kill()
	hearing.open()

	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
	require.Equal(t, cheat.Key[:], n.inspect().Convictions[0].Worker)
	eventually(t, "a ruling", func() bool {
		claims, _ := filepath.Glob(filepath.Join(n.Ledgers[0].DataDir(), "disputes", "*.claim.v1"))
		return slices.ContainsFunc(claims, func(path string) bool {
			var claim v1.Dispute
			data, _ := os.ReadFile(path)
			return proto.Unmarshal(data, &claim) == nil && claim.Ruling == disputes.Rejected
		})
	})
}

// One output fails its check while neither a referee nor a ledger node runs. Each disk that has had the dispute is then lost in turn.
func TestADisputeOutlastsTheDeathOfItsGatewayInAnOutageAndThenEveryDisk(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 3, Gateways: 2, Workers: 2, Rules: checkingAll()})
	referee, cheat, gateway := n.Referees[0], n.Workers[0], n.Gateways[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	held := &heldEngine{Engine: wrongEngine{honest, new(atomic.Int64)}}
	hold := held.hold("news")
	n.impersonate(cheat, func(cfg *worker.Config) { cfg.Engine = held })
	referee.Kill()
	b := n.broadcaster("news", gateway)
	eventually(t, "both workers", func() bool { return n.metric(gateway, "workers") == 2 })
	var flight sync.WaitGroup
	defer flight.Wait()
	flight.Go(func() { b.push(b.next()) })
	<-hold.reached
	for _, ledger := range n.Ledgers {
		ledger.Kill()
	}
	close(hold.opened)
	unfiled := func() int {
		files, _ := filepath.Glob(filepath.Join(gateway.DataDir(), "disputes", "*.evidence.v1"))
		return len(files)
	}
	eventually(t, "both parties' evidence on the gateway's disk", func() bool {
		open := n.metric(gateway, "open_disputes")
		return open >= 2 && unfiled() == open
	})
	gateway.Kill()
	require.NoError(t, cluster.Start(bounded(t), append(slices.Clone(n.Ledgers), gateway)...))
	eventually(t, "the ledger to take it", func() bool { return unfiled() == 0 })
	gateway.Kill()
	for _, ledger := range n.Ledgers {
		ledger.Kill()
		require.NoError(t, os.RemoveAll(ledger.DataDir()))
		require.NoError(t, cluster.Start(bounded(t), ledger))
	}

	require.NoError(t, referee.Start())
	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
	require.Equal(t, cheat.Key[:], n.inspect().Convictions[0].Worker)
}

// The nodes had no room for its evidence. While it is open, all of its worker's jobs are bought twice.
func TestADisputeThatCanNeverBeHeardIsClosed(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	ledger, accused := n.Ledgers[0], identity.New()
	receipt := &proof.Receipt{Job: proof.Job{Channel: "news", Engine: n.inspect().Engines[0].Id}, Worker: accused.Key()}
	accused.Sign(n.Network.Key, receipt)
	require.NoError(t, cluster.Stop(bounded(t), n.Referees[0], ledger))
	dir := filepath.Join(ledger.DataDir(), "disputes")
	store, err := disputes.OpenStore(dir, n.Network.Key, nil)
	require.NoError(t, err)
	_, err = store.FileDispute(t.Context(), &v1.Dispute{Receipt: canon.Marshal(receipt), Ruling: disputes.Open})
	require.NoError(t, err)
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, os.Chtimes(files[0], time.Time{}, time.Now().Add(-time.Minute)))
	require.NoError(t, cluster.Start(bounded(t), ledger))
	eventually(t, "an open dispute", func() bool { return n.metric(n.Gateways[0], "open_disputes") == 1 })

	require.NoError(t, n.Referees[0].Start())
	eventually(t, "its end", func() bool { return n.metric(n.Gateways[0], "open_disputes") == 0 })
}

func TestAnAccusedWorkerThatRetiresLeavesItsBondUntilTheRuling(t *testing.T) {
	t.Parallel()
	rules := checkingAll()
	rules.RoundMs, rules.UnlockRounds = 250, rules.BookRounds+1
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2, Rules: rules})
	referee, cheat := n.Referees[0], n.Workers[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	n.impersonate(cheat, func(cfg *worker.Config) { cfg.Engine = wrongEngine{honest, new(atomic.Int64)} })
	referee.Kill()
	b := n.broadcaster("news", n.Gateways[0])
	eventually(t, "a dispute", func() bool {
		b.push(b.next())
		return n.metric(n.Gateways[1], "open_disputes") > 0
	})
	n.tombola("worker", "retire", cheat.Key.String(), "--operator", "operator-1", "--key", n.OperatorKey("operator-1")).ok()
	unlocked := n.inspect().Round + rules.UnlockRounds
	eventually(t, "the unlock period to pass", func() bool { return n.inspect().Round > unlocked })

	require.NoError(t, referee.Start())
	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
	require.Equal(t, money.Bond(rules, 100), n.inspect().Convictions[0].Held)
}

// The only checker never answers, no referee runs, and the gateway dies.
func TestAnOutputWhoseCheckDidNotFinishOutlastsItsGateway(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2, Rules: checkingAll()})
	referee, cheat, checker, gateway := n.Referees[0], n.Workers[0], n.Workers[1], n.Gateways[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	held := &heldEngine{Engine: honest}
	hold := held.hold("news")
	defer hold.open()
	n.impersonate(cheat, func(cfg *worker.Config) { cfg.Engine = wrongEngine{honest, new(atomic.Int64)} })
	n.impersonate(checker, func(cfg *worker.Config) { cfg.Engine = held })
	referee.Kill()
	b := n.broadcaster("news", gateway)
	eventually(t, "both workers", func() bool { return n.metric(gateway, "workers") == 2 })
	eventually(t, "the ledger to have a doubt", func() bool {
		b.push(b.next())
		files, _ := filepath.Glob(filepath.Join(n.Ledgers[0].DataDir(), "disputes", "*.evidence.v1"))
		return len(files) > 0
	})
	require.Zero(t, n.metric(gateway, "open_disputes"), "a doubt accuses nobody")
	gateway.Kill()

	require.NoError(t, referee.Start())
	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
	require.Equal(t, cheat.Key[:], n.inspect().Convictions[0].Worker)
}

func TestADoubtThatCanNeverBeHeardBarsNothing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	ledger, referee, doubted := n.Ledgers[0], n.Referees[0], identity.New()
	receipt := &proof.Receipt{Job: proof.Job{Channel: "news", Engine: n.inspect().Engines[0].Id}, Worker: doubted.Key()}
	doubted.Sign(n.Network.Key, receipt)
	require.NoError(t, cluster.Stop(bounded(t), referee, ledger))
	dir := filepath.Join(ledger.DataDir(), "disputes")
	store, err := disputes.OpenStore(dir, n.Network.Key, nil)
	require.NoError(t, err)
	_, err = store.FileDispute(t.Context(), &v1.Dispute{Receipt: canon.Marshal(receipt), Ruling: disputes.Doubted})
	require.NoError(t, err)
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, os.Chtimes(files[0], time.Time{}, time.Now().Add(-time.Minute)))
	require.NoError(t, cluster.Start(bounded(t), ledger))
	require.NoError(t, referee.Start())
	eventually(t, "the referee to give it up", func() bool { return strings.Contains(referee.LogTail(200), "unheard") })
	require.NotContains(t, referee.LogTail(200), "closed unheard")

	require.NoError(t, cluster.Stop(bounded(t), referee, ledger))
	store, err = disputes.OpenStore(dir, n.Network.Key, nil)
	require.NoError(t, err)
	list, err := store.ListDisputes(t.Context(), new(v1.ListDisputesRequest))
	require.NoError(t, err)
	require.Equal(t, disputes.Doubted, list.Disputes[0].Ruling)
	require.Empty(t, store.Accused(), "it would hold a bond for a day")
}
