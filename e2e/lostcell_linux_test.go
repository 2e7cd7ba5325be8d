package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/lostcell"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

// startTwoCells has one ledger node, and cells of so many nodes. Each has two gateways, a referee and two workers.
func startTwoCells(t *testing.T, spec cluster.Spec) *network {
	spec.Ledgers, spec.Cells, spec.Gateways, spec.Referees, spec.Workers, spec.Rules = 1, 2, 4, 2, 4, money.DefaultRules()
	spec.Rules.ProbationJobs = 0
	return startNetwork(t, spec)
}

// backOnAir starts broadcasts until one has a segment listed, which it returns.
func (n *network) backOnAir(account *cluster.Account, gateways ...*cluster.Node) (b *broadcaster, listed *segment) {
	b = &broadcaster{n: n, account: account, channel: account.Name}
	eventually(n.t, account.Name+" to be back on air", func() bool {
		var err error
		b.sender = b.via(gateways...)
		if b.broadcast, err = b.sender.Start(bounded(n.t)); err == nil {
			listed = b.next().pushTo(n.t, b.sender)
		}
		return err == nil && listed.outcome == "listed"
	})
	return b, listed
}

// The cell is lost at the worst moment: while it alone has books, a ban and a suspension.
func TestALostCellIsEmptiedWithAllThatItHeld(t *testing.T) {
	t.Parallel()
	hooks, spec := startHooks(t)
	spec.Ingests, spec.Recorders = 1, 2
	delete(spec.Settings[cluster.Gateway], "auth_webhook")
	n := startTwoCells(t, spec)
	require.NoError(t, cluster.Start(bounded(t), slices.Concat(n.Ingests, n.Recorders)...))
	nodes, gateways := n.CellNodes(2), n.gatewaysIn(2)
	recorded := n.createChannel("recorded", "--cell", "2", "--recording", "automatic", "--ladder", "240p:240:400")
	encoder := n.sendClip("flv", n.Ingests[0].RTMPURL(recorded.StreamKey))
	other := n.broadcasterOf(n.accountIn(1, "other"), n.gatewaysIn(1)...)
	news, rogue, late := n.broadcasterOf(n.accountIn(2, "news"), gateways...), n.broadcasterOf(n.accountIn(2, "rogue"), gateways...), n.accountIn(2, "late")
	receipt := news.workersReceipt()
	rogue.requireListed()
	before := n.awaitNewestRecording("recorded", func(r manage.Recording) bool { return r.Segments > 0 })
	used := n.firstUsage("news").Seconds
	hooks.await("broadcast.started/recorded/1")
	eventually(t, "a broadcast in the history", func() bool {
		return strings.Contains(n.tombola("channel", "broadcasts", "rogue", "--json").ok(), "started_at")
	})
	n.tombola("cell", "empty", "2", nodes[0].DataDir()).fails(1, "cell 2 has a quorum")
	n.awaitStandby(1, "other")
	n.awaitStandby(2, "demo", "late")
	n.awaitGatewaysRead()

	stopOther := other.stream()
	n.Ledgers[0].Kill()
	time.Sleep(6 * time.Second) // The money group's leases lapse.
	require.Contains(t, n.tombola("status").stdout, "working on the cell's standby money")
	last := n.broadcasterOf(late, gateways[0]).requireListed()
	n.fileWithCell(2, receipt)
	n.tombola("channel", "suspend", "rogue").ok()
	together(nodes, func(node *cluster.Node) bool { node.Kill(); return true })
	bought := uint64(gauge(t, gateways[0], "tombola_gateway_standby_bought_total"))
	require.Positive(t, bought)
	gateways[1].Kill()
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	require.Contains(t, n.tombola("status").stdout, "Cell 2 does not answer")
	n.tombola("channel", "set", "other", "--playback-policy", "signed").ok()

	n.tombola("cell", "empty", "2").fails(2, "--without-archive")
	n.tombola("cell", "empty", "2", n.CellNodes(1)[0].DataDir()).fails(1, "has no archive of cell 2")
	empty := []string{"cell", "empty", "2", nodes[1].DataDir(), nodes[2].DataDir(), "--dead", gateways[1].Name, "--json"}
	var outcome lostcell.Outcome
	began := time.Now()
	n.tombola(empty...).into(&outcome)
	require.Equal(t, 4, outcome.Channels)
	_, next := n.backOnAir(late, gateways[0])
	t.Logf("a channel was on air %v after the command began", time.Since(began))
	require.Greater(t, next.Position, last.Position)
	require.Greater(t, next.Broadcast, last.Broadcast)
	require.NotEqual(t, "listed", news.next().pushTo(t, news.sender).outcome, "a broadcast of the lost cell must start again")

	state := n.inspect()
	require.Len(t, state.Convictions, 1)
	require.Equal(t, receipt.Worker, proof.Key(state.Convictions[0].Worker))
	require.GreaterOrEqual(t, n.handedOver(), bought)
	require.Equal(t, "suspended", n.channelState("rogue"))
	rogue.requireRefused("suspended")
	require.GreaterOrEqual(t, n.firstUsage("news").Seconds, used)
	require.Equal(t, "lost", hooks.await("broadcast.ended/recorded/1")["reason"])
	eventually(t, "the end of a channel that stays off air", func() bool {
		return strings.Contains(n.tombola("channel", "broadcasts", "rogue").ok(), "lost")
	})
	n.tombola("channel", "delete", "news").ok()
	n.awaitNewestRecording("recorded", func(r manage.Recording) bool { return r.ID != before.ID && r.Segments > 0 })
	require.Nil(t, encoder.State(), "the encoder stays connected")
	stopOther()
	other.requireAllListed()

	t.Log("the command again, and the lost cell's nodes")
	n.tombola(empty...).into(&outcome)
	require.Zero(t, outcome.Channels)
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	eventually(t, "those nodes to hear of the fence", func() bool { return strings.Contains(fmt.Sprint(nodes[0].Ready(bounded(t))), "declared lost") })
	require.NoError(t, cluster.Start(bounded(t), gateways[1]))
	_, again := n.backOnAir(late, gateways[1])
	require.Greater(t, again.Position, next.Position)
	eventually(t, "a healthy network", func() bool {
		s := n.status()
		return !slices.ContainsFunc(s.Cells, status.Cell.Troubled) && !slices.ContainsFunc(s.Gateways, func(g status.Gateway) bool { return g.Cell != 1 || g.Problem != "" })
	})
	n.Ledgers[0].Kill()
	n.tombola("channel", "suspend", "late").ok()
	_, err := (&broadcaster{n: n, account: late, channel: late.Name}).via(gateways...).Start(bounded(t))
	require.ErrorContains(t, err, "suspended", "the heir takes the order, and not the lost cell")
}

// The backup lacks all that staff did after it, so the cells are ahead of the restored money group in every count and version.
func TestCellsOutliveARestoreOfTheMoneyGroup(t *testing.T) {
	t.Parallel()
	n, backup := startTwoCells(t, cluster.Spec{CellNodes: 1}), filepath.Join(t.TempDir(), "backup")
	first := n.gatewaysIn(1)
	news, moved, rogue, late := n.accountIn(1, "news"), n.accountIn(1, "moved"), n.accountIn(2, "rogue"), n.accountIn(1, "late")
	n.awaitStandby(1, "late")
	n.tombola("ledger", "backup", backup).ok()
	n.tombola("channel", "move", "moved", "--to", "2").ok()
	eventually(t, "the move", func() bool { return n.cellOf("moved") == 2 })
	_, inSecond := n.backOnAir(moved, n.Gateways...)
	for range 3 {
		n.tombola("channel", "end", "news").ok()
	}
	n.tombola("channel", "set", "news", "--playback-policy", "signed").ok()
	_, last := n.backOnAir(news, first...)
	used := n.firstUsage("news").Seconds
	n.backOnAir(n.accountIn(2, "forgotten"), n.Gateways...)
	require.Positive(t, n.firstUsage("forgotten").Seconds)

	n.Ledgers[0].Kill()
	time.Sleep(6 * time.Second) // The money group's leases lapse.
	n.broadcasterOf(late, first[0]).requireListed()
	bought := uint64(gauge(t, first[0], "tombola_gateway_standby_bought_total"))
	require.Positive(t, bought)
	n.tombola("channel", "suspend", "rogue").ok()
	n.restoreAlone(backup)

	b, next := n.backOnAir(news, first...)
	require.Greater(t, next.Position, last.Position)
	require.Greater(t, next.Broadcast, last.Broadcast)
	require.Greater(t, n.firstUsage("news").Seconds, used)
	n.viewer("news").await(first[0], "240p", next.Position+1) // It is public, as in the backup.
	n.tombola("channel", "end", "news").ok()
	require.NotEqual(t, "listed", b.next().pushTo(t, b.sender).outcome, "the restored money group's first end counts")
	require.EqualValues(t, 1, n.cellOf("moved"))
	_, inFirst := n.backOnAir(moved, first...)
	require.Greater(t, inFirst.Position, inSecond.Position)

	eventually(t, "what the cells held", func() bool { return n.handedOver() >= bought && n.channelState("rogue") == "suspended" })
	_, err := (&broadcaster{n: n, account: rogue, channel: rogue.Name}).via(n.Gateways...).Start(bounded(t))
	require.ErrorContains(t, err, "suspended")
	n.tombola("channel", "resume", "rogue").ok()
	n.backOnAir(rogue, n.Gateways...)
	n.createChannel("forgotten", "--cell", "2")
	var namesakes usage
	n.tombola("channel", "usage", "forgotten", "--json").into(&namesakes)
	require.Zero(t, namesakes.Seconds, "another account's channel had the name")
}

func (n *network) cellOf(channel string) uint32 {
	var shown struct{ Cell uint32 }
	n.tombola("channel", "show", channel, "--json").into(&shown)
	return shown.Cell
}
