package e2e

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// Each of these kills a node that has yet to settle some money. See journal/decisions/ledger/duties-after-done.md.

// An uncancellableLink hides every cancel from its worker.
type uncancellableLink struct{ worker.Link }

func (l uncancellableLink) Next() (transport.Frame, error) {
	for {
		if frame, err := l.Link.Next(); err != nil || frame.Kind != work.KindCancel {
			return frame, err
		}
	}
}

func TestTheCoverOfAPossibleCopyGoesBackIfItsGatewayIsKilled(t *testing.T) {
	t.Parallel()
	rules := quickRules()
	rules.ClaimRounds = 2
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 3, Rules: rules})
	g, late := n.Gateways[0], n.Workers[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	slow := &heldEngine{Engine: honest}
	held := slow.hold("news")
	var prices sync.Map
	n.impersonate(late, func(cfg *worker.Config) {
		cfg.Engine = slow
		cfg.WrapLink = func(gateway string, conn *transport.Conn) worker.Link {
			return uncancellableLink{tappedLink{conn, gateway, func(o offer) { prices.Store(uint64(o.Pay.Ticket.Size), true) }}}
		}
	})
	open := sync.OnceFunc(held.open)
	defer open()
	b := n.broadcaster("news", g)
	var listed *segment
	eventually(t, "a job for the late worker", func() bool {
		listed = b.push(b.cut(bookFiller()))
		return held.renditions.Load() > 0
	})
	require.Equal(t, push.Listed, listed.outcome)
	open()
	var cover *v1.Book
	eventually(t, "a book of just that job's price", func() bool {
		cover = n.findBook(func(b *v1.Book) bool { _, is := prices.Load(b.Prize); return is })
		return cover != nil
	})
	g.Kill()

	require.NoError(t, g.Start())
	eventually(t, "the cover to be settled", func() bool {
		cover = n.findBook(func(b *v1.Book) bool { return slices.Equal(b.Id, cover.Id) })
		return cover.State != v1.Book_STATE_ESCROWED
	})
	require.Equal(t, v1.Book_STATE_RETURNED, cover.State)
	require.Nil(t, n.findBook(func(b *v1.Book) bool { return slices.Equal(b.Payment.GetWorker(), late.Key[:]) }))
	require.Zero(t, n.accountNamed("news").Arrears)
}

// findBook returns nil if the ledger has no such book.
func (n *network) findBook(wanted func(*v1.Book) bool) *v1.Book {
	books := n.inspect().Books
	if i := slices.IndexFunc(books, wanted); i >= 0 {
		return books[i]
	}
	return nil
}

func TestARegisteredWinIsPaidThoughEveryNodeIsKilledAndOnlyTheLedgerReturns(t *testing.T) {
	t.Parallel()
	rules := quickRules()
	rules.BookJobs = 1 // Every segment wins.
	n := startNetwork(t, cluster.Spec{Workers: 1, Rules: rules})
	b := n.broadcaster("wages", n.Gateways[0])
	listed := b.push(b.cut(bookFiller()))
	for _, node := range n.Nodes() {
		node.Kill()
	}
	require.Equal(t, push.Listed, listed.outcome)

	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	eventually(t, "the prize", func() bool { return n.inspect().Workers[0].Won > 0 })
}

// The ledger is down at the verdict, and the gateways that heard it never return.
func TestAVerdictAndItsEvidenceOutlastTheKillOfTheRefereeAndThenOfTheLedger(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2, Rules: checkingAll()})
	ledger, referee, cheat := n.Ledgers[0], n.Referees[0], n.Workers[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	wrong := &heldEngine{Engine: wrongEngine{honest, new(atomic.Int64)}}
	held := wrong.hold("news")
	n.impersonate(cheat, func(cfg *worker.Config) { cfg.Engine = wrong })
	b := n.broadcaster("news", n.Gateways[0])
	eventually(t, "both workers", func() bool { return n.metric(n.Gateways[0], "workers") == 2 })
	var pushing sync.WaitGroup
	defer pushing.Wait()
	pushing.Go(func() { b.push(b.next()) })
	<-held.reached
	ledger.Kill()
	held.open()
	eventually(t, "a verdict on the referee's disk", func() bool { return countFiles(referee.DataDir(), "*.verdict.v1") > 0 })
	for _, node := range append(slices.Clone(n.Gateways), referee) {
		node.Kill()
	}

	require.NoError(t, cluster.Start(bounded(t), ledger))
	require.NoError(t, referee.Start())
	eventually(t, "the referee to be done", func() bool { return countFiles(referee.DataDir(), "*.verdict.v1") == 0 })
	referee.Kill()
	ledger.Kill()

	require.NoError(t, cluster.Start(bounded(t), ledger))
	convictions := n.status().Convictions
	require.Len(t, convictions, 1)
	require.Equal(t, cheat.Key.String(), convictions[0].Worker)
	require.Contains(t, n.tombola("conviction", "replay", convictions[0].ID).ok(), "agrees with the referee")
}

func countFiles(pattern ...string) int {
	files, _ := filepath.Glob(filepath.Join(pattern...))
	return len(files)
}
