package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A referee with a fault convicts the only worker, which runs throughout.
func TestAnOverturnedWorkerWorksAndIsPaidAgain(t *testing.T) {
	t.Parallel()
	hooks, spec := startHooks(t)
	spec.Workers = 1
	n := startNetwork(t, spec)
	b := n.broadcaster("news", n.Gateways[0])
	record := func() *tombolav1.Worker { return n.inspect().Workers[0] }
	bond := record().Bond
	var receipts []proof.Receipt
	eventually(t, "the worker's receipts for two segments", func() bool { // A job that was checked can have the referee's.
		s := b.push(b.next())
		if receipt := n.viewer("news").confirm(s)[s.Position].Receipts[0]; receipt.Worker == n.Workers[0].Key {
			receipts = append(receipts, receipt)
		}
		return len(receipts) == 2
	})
	for range 24 { // These use up several books, so the worker is sure to win some after its ban.
		b.push(b.next())
	}

	secret, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	faulty := identity.Issue(secret.Signer, proof.RoleReferee, "faulty")
	ledger := client.New(n.Network, faulty)
	defer ledger.Close()
	convict := func(receipt proof.Receipt) error {
		verdict := proof.Receipt{Job: receipt.Job, Worker: faulty.Key()}
		faulty.Sign(n.Network.Key, &verdict)
		_, err := ledger.Convict(bounded(t), &tombolav1.ConvictRequest{Receipt: canon.Marshal(&receipt), Verdict: canon.Marshal(&verdict)})
		return err
	}
	require.NoError(t, convict(receipts[0]))

	var listed struct{ Convictions []status.Conviction }
	n.tombola("conviction", "list", "--operator", "operator-1", "--json").into(&listed)
	require.Equal(t, bond, listed.Convictions[0].Held)
	require.Contains(t, n.tombola("operator", "show", "operator-1").ok(), "banned, bond held")
	eventually(t, "every book to be drawn", func() bool {
		state := n.inspect()
		return state.Round > state.Convictions[0].Round+state.Rules.BookRounds
	})
	banned := record()
	require.Positive(t, banned.HeldWins)
	require.True(t, n.Workers[0].Running())
	require.Regexp(t, fmt.Sprintf(`Wins held with the bond +%d\n`, banned.HeldWins), tombola(t, "worker", "status", "--config", n.Workers[0].ConfigFile()).ok())
	require.Regexp(t, fmt.Sprintf(` %d +\d{4}-\d\d-\d\d `, banned.HeldWins), n.tombola("operator", "statement", "operator-1").ok(), "held wins, and until when")

	for range 2 {
		n.tombola("conviction", "overturn", listed.Convictions[0].ID).ok()
	}
	require.GreaterOrEqual(t, record().Won, banned.Won+banned.HeldWins)
	require.ErrorContains(t, convict(receipts[0]), "was overturned")
	b.stream()
	b.awaitListed(2)
	eventually(t, "a win for new work", func() bool { return record().Won > banned.Won+banned.HeldWins })
	require.Equal(t, bond, record().Bond)
	require.Regexp(t, `(?s)1 overturned.*burnt 0, held from convicts 0`, n.tombola("status").ok())

	require.NoError(t, convict(receipts[1]))
	hooks.await(fmt.Sprintf("worker.convicted/operator-1/%s/2", n.Workers[0].Key))
}

func TestEnginesAreApprovedAndRetiredByCommand(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: -1, Referees: -1, Workers: -1})
	var own engine.Build
	n.tombola("engine", "show", "--json").into(&own)
	require.Contains(t, n.tombola("engine", "approve").ok(), own.ID)
	n.tombola("engine", "retire", own.ID).fails(1, "last one that is live.*approve another first")

	const other = "builtin-0123456789abcdef"
	n.tombola("engine", "approve", "ffmpeg-0123456789abcdef").fails(2, "builtin- and 16 hex digits")
	n.tombola("engine", "approve", other).fails(2, "--description")
	n.tombola("engine", "retire", other).fails(1, "no engine")
	n.tombola("engine", "approve", other, "--description", "The next build").ok()
	n.tombola("engine", "retire", own.ID).ok()
	require.Regexp(t, other+` +live +The next build +referees: 0, workers: 0\n`+own.ID+` +retired +Tombola`, n.tombola("engine", "list").ok())
	require.Contains(t, n.tombola("engine", "approve", own.ID).ok(), own.Description)

	n.tombola("engine", "retire", other).ok()
	n.tombola("operator", "create", "north").ok()
	require.Regexp(t, `DESCRIPTION\n`+own.ID+` +live .*\n$`, n.tombola("engine", "list", "--operator", "north").ok())
}

// Here the gateways hear of the verdict from the referee, and not only from the ledger.
func TestGatewaysUseAWorkerAgainOnceItsConvictionIsOverturned(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Workers: 1, Rules: money.DefaultRules()})
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	engine := &repairedEngine{wrongEngine: wrongEngine{honest, new(atomic.Int64)}}
	n.impersonate(n.Workers[0], func(cfg *worker.Config) { cfg.Engine = engine })
	b := n.broadcaster("news", n.Gateways[0])
	b.push(b.next())
	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
	engine.repaired.Store(true)

	n.tombola("conviction", "overturn", n.status().Convictions[0].ID).ok()
	require.Greater(t, n.metric(n.Gateways[0], "issued_total"), n.metric(n.Gateways[0], "voided_total"), "its results were made void")
	b.stream()
	b.awaitListed(3)
	require.Equal(t, tombolav1.Worker_STANDING_ACTIVE, n.inspect().Workers[0].Standing)
}

type repairedEngine struct {
	wrongEngine
	repaired atomic.Bool
}

func (e *repairedEngine) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) { e.transcode(source, renditions) })
}

func (e *repairedEngine) transcode(source *validate.Expectation, renditions []engine.Rendition) {
	if e.repaired.Load() {
		engine.StartWhole(e.Engine, source, renditions)
	} else {
		engine.StartWhole(e.wrongEngine, source, renditions)
	}
}
