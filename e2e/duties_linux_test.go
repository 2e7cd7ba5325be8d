package e2e

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Each of these kills a node while it still has something to do. See journal/decisions/ledger/duties-after-done.md.

func TestArrearsOutliveTheKillOfEveryLedgerNode(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Workers: 1})
	n.tombola("account", "create", "dry").ok()
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	gateway, run := client.New(n.Network, identity.Issue(secret.Signer, proof.RoleGateway, "late")), proof.Sum(nil)
	defer gateway.Close()
	_, err = gateway.StartRun(bounded(t), &v1.StartRunRequest{Run: run[:], LinkAddress: n.inspect().Gateways[0].LinkAddress, Url: n.inspect().Gateways[0].Url})
	require.NoError(t, err)
	order := &v1.BuyBooksRequest_Order{Id: run[:16], Account: "dry", Least: 240, Most: 240, EarnedBy: n.Workers[0].Key[:], Charge: v1.Book_CHARGE_CHARGED}
	eventually(t, "the arrears", func() bool {
		order.Draw = n.inspect().Round + quickRules().BookRounds
		reply, err := gateway.BuyBooks(bounded(t), &v1.BuyBooksRequest{Run: run[:], Orders: []*v1.BuyBooksRequest_Order{order}})
		require.NoError(t, err)
		return reply.Sales[0].InArrears
	})
	for _, node := range n.Ledgers {
		node.Kill()
	}

	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	n.tombola("account", "fund", "dry", "--deposit", "1000", "--id", "first").ok()
	eventually(t, "the payment", func() bool { return n.inspect().Workers[0].Won > 0 })
	account := n.accountNamed("dry")
	require.Equal(t, []uint64{240, 760, 0}, []uint64{n.inspect().Workers[0].Won, account.Deposit, account.Arrears})
}

func TestATicketWithNoResultIsRefundedIfItsGatewayIsKilled(t *testing.T) {
	t.Parallel()
	n, engine := startWithSureWins(t)
	g := n.Gateways[0]
	b, other := n.broadcaster("stalled", g), n.broadcaster("other", g)
	held := engine.hold(b.channel)
	var pushing sync.WaitGroup
	pushing.Go(func() { b.push(b.cut(bookFiller())) })
	defer pushing.Wait()
	defer held.open()
	<-held.reached
	n.requireListed(other.push(other.next())) // So the ledger has the earlier tickets too.
	g.Kill()

	require.NoError(t, g.Start())
	died := n.inspect().Round
	eventually(t, "its prizes to be refunded", func() bool {
		account := n.accountNamed(b.channel)
		return n.inspect().Round > died+quickRules().BookRounds && account.Paid > 0 && account.Owed == account.Paid
	})
	require.Zero(t, n.accountNamed(b.channel).Unapproved)
}

func TestAStatementHasEveryWinThoughItsGatewayIsKilledBeforeItsTallies(t *testing.T) {
	t.Parallel()
	rules := quickRules()
	rules.BookJobs = 4
	n := startNetwork(t, cluster.Spec{Workers: 1, Rules: rules})
	payroll, g := n.payroll(), n.Gateways[0]
	b := n.broadcaster("wages", g)
	for range 24 {
		b.push(b.next())
	}
	g.Kill()

	require.NoError(t, g.Start())
	var won uint64
	for _, win := range payroll.requirePaid(n.viewer(b.channel).confirm(b.answers()...)) {
		won += win.Amount
	}
	var s manage.Statement
	n.tombola("operator", "statement", "operator-1", "--json").into(&s)
	require.Positive(t, won)
	require.GreaterOrEqual(t, s.Total.Won, won)
	require.Equal(t, s.Won, s.Total.Won)
	require.EqualValues(t, s.Won, s.Total.Expected+s.Total.Luck)
}

// A fatalLink kills its gateway as soon as that has been sent a verdict.
type fatalLink struct {
	worker.Link
	kill func()
}

func (l fatalLink) Send(kind transport.Kind, head canon.Value, payload ...[]byte) error {
	if kind == work.KindVerdict {
		defer l.kill()
	}
	return l.Link.Send(kind, head, payload...)
}

func TestAConvictionCanBeReplayedThoughItsGatewayIsKilledAtTheVerdict(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 1, Rules: checkingAll()})
	g, kill := n.Gateways[0], sync.OnceFunc(n.Gateways[0].Kill)
	n.turnCheat(n.Workers[0])
	n.impersonate(n.Referees[0], func(cfg *worker.Config) {
		cfg.WrapLink = func(gateway string, conn *transport.Conn) worker.Link {
			if gateway != g.Name {
				return conn
			}
			return fatalLink{conn, kill}
		}
	})
	n.broadcaster("news", g).stream()
	eventually(t, "the kill and a conviction", func() bool { return !g.Running() && len(n.inspect().Convictions) > 0 })
	eventually(t, "the referee's evidence", func() bool {
		files, _ := filepath.Glob(filepath.Join(n.Ledgers[0].DataDir(), "evidence", "*"))
		return len(files) >= 2
	})
	require.Contains(t, n.tombola("conviction", "replay", n.status().Convictions[0].ID).ok(), "agrees with the referee")
}

func (n *network) turnCheat(node *cluster.Node) {
	honest, err := engine.New(n.Network)
	require.NoError(n.t, err)
	n.impersonate(node, func(cfg *worker.Config) { cfg.Engine = wrongEngine{honest, new(atomic.Int64)} })
}

// holdOn keeps some workers or referees from finishing any job of a channel.
func (n *network) holdOn(channel string, nodes ...*cluster.Node) (open func()) {
	honest, err := engine.New(n.Network)
	require.NoError(n.t, err)
	held := &heldEngine{Engine: honest}
	open = sync.OnceFunc(held.hold(channel).open)
	for _, node := range nodes {
		n.impersonate(node, func(cfg *worker.Config) { cfg.Engine = held })
	}
	n.t.Cleanup(open)
	return open
}

func TestAnOutputThatWaitsForARefereeIsNotListedIfItsGatewayIsKilled(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2, Rules: checkingAll()})
	cheat := n.Workers[0]
	n.turnCheat(cheat)
	open := n.holdOn("news", n.Workers[1], n.Referees[0])
	b := n.broadcaster("news", n.Gateways[0])
	unjudged := b.push(b.next())
	require.Equal(t, push.Gap, unjudged.outcome)
	n.Gateways[0].Kill()
	n.Gateways = n.Gateways[1:]

	open()
	b.sender = b.via(n.Gateways...)
	eventually(t, "its next job to convict it", func() bool { b.push(b.next()); return len(n.inspect().Convictions) > 0 })
	require.Equal(t, cheat.Key[:], n.inspect().Convictions[0].Worker)
	n.viewer("news").confirm(unjudged)
}

func TestALookBackIsHeardThoughItsGatewayIsKilled(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2})
	g, open := n.Gateways[0], n.holdOn("news", n.Referees[0])
	b := n.lowLatencyBroadcaster("news", g)
	n.tombola("channel", "set", "news", "--check-percent", "50").ok()
	filed := func() []string {
		files, _ := filepath.Glob(filepath.Join(n.Ledgers[0].DataDir(), "disputes", "*.evidence.v1"))
		return files
	}
	// A whole segment has no hold to outlast, so the one before it is rerun by chance.
	eventually(t, "the ledger to have a look back", func() bool {
		a := b.arrivingWithMarks()
		before := n.attempts(g, "first")
		answer := a.sendBy(b.sender)
		a.writeUntil(1000)
		eventually(t, "its first attempt", func() bool { return n.attempts(g, "first") > before })
		a.finish()
		<-answer
		b.push(b.next())
		return n.metric(g, "part_reruns_total") > 0 && len(filed()) > 0
	})
	g.Kill()

	waiting := filed()
	require.NotEmpty(t, waiting)
	open()
	eventually(t, "a ruling on each", func() bool {
		return !slices.ContainsFunc(filed(), func(file string) bool { return slices.Contains(waiting, file) })
	})
	require.Empty(t, n.inspect().Convictions)
}
