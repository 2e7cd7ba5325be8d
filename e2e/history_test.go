package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// requireSameBroadcasts allows for the two averages that a gateway's last report may still refine, some seconds after a broadcast's end.
func requireSameBroadcasts(t *testing.T, earlier, later []object) {
	t.Helper()
	require.Len(t, later, len(earlier))
	for i, b := range later {
		was, is := earlier[i]["format"].(object), b["format"].(object)
		require.InEpsilon(t, was["kbps"], is["kbps"], 0.5)
		require.Contains(t, []any{was["keyframe_interval_ms"], 2000.0}, is["keyframe_interval_ms"])
		is["kbps"], is["keyframe_interval_ms"] = was["kbps"], was["keyframe_interval_ms"]
	}
	require.Equal(t, earlier, later)
}

func TestYesterdaysBroadcastsOutlastEveryLedgerNodesDisk(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Cells, spec.CellNodes, spec.Referees, spec.Workers = 1, 1, 2, 4
	n := startNetwork(t, spec)
	root := n.serveAPI()
	news := n.createChannel("news", "--meta", `{"title": "The news"}`, "--cell", "1")
	awaitHistory := func(want string) (broadcasts []object) {
		eventually(t, "the history "+want, func() bool {
			var have []any
			broadcasts = root.list("channels/news/broadcasts", "broadcasts")
			for _, b := range broadcasts {
				have = append(have, b["reason"], b["format"] != nil)
			}
			return fmt.Sprint(have) == want
		})
		return broadcasts
	}

	began, first := time.Now(), n.broadcastClip(news)
	n.viewer("news").await(n.Gateways[0], "240p", 1)
	lost := first.dropNext()
	h.await(fmt.Sprint("segment.gap/news/", lost))
	first.end()
	require.Subset(t, h.await("broadcast.ended/news/1"), object{"account": "demo", "meta": object{"title": "The news"}})
	finished := awaitHistory("[finished true]")[0]
	require.Subset(t, finished["format"], object{"width": 640.0, "height": 360.0})
	require.Contains(t, fmt.Sprint(finished["gaps"]), fmt.Sprintf("position:%d ", lost))
	for _, field := range []string{"started_at", "ended_at"} {
		at, err := time.Parse(time.RFC3339, finished[field].(string))
		require.NoError(t, err)
		require.WithinRange(t, at, began.Add(-time.Second), time.Now().Add(time.Second))
	}

	crashed := playFilm(t, 0, 100, "-f", "flv", news.RTMPURL)
	awaitHistory("[<nil> true finished true]")
	root.call(200, "POST /v1/channels/news/end")
	crashed.Kill()
	before := awaitHistory("[stopped true finished true]")
	requireSameBroadcasts(t, before[1:], root.list("channels/news/broadcasts?limit=1&after=2", "broadcasts"))
	require.Equal(t, "2", root.call(200, "GET /v1/channels/news/broadcasts?limit=1")["next"])

	// The cell has the playlist, so no log of these nodes can tell them again.
	for _, node := range n.Ledgers {
		require.NoError(t, node.Stop(bounded(t)))
		require.NoError(t, os.RemoveAll(node.DataDir()))
		require.NoError(t, cluster.Start(bounded(t), node))
		eventually(t, node.Name+" to copy the history", func() bool {
			_, err := os.Stat(node.DataDir() + "/broadcasts.v1")
			return err == nil
		})
	}
	requireSameBroadcasts(t, before, root.list("channels/news/broadcasts", "broadcasts"))
	require.Regexp(t, `\n2 .* stopped +primary +160x90 30 fps .*\n1 .* finished `, n.tombola("channel", "broadcasts", "news", "--key", n.AccountKey("demo")).ok())

	n.broadcastClip(news)
	h.await("broadcast.started/news/3")
	root.call(204, "DELETE /v1/channels/news")
	require.Subset(t, h.await("broadcast.ended/news/3"), object{"account": "demo", "meta": object{"title": "The news"}})
	root.call(404, "GET /v1/channels/news/broadcasts")
	n.createChannel("news")
	require.Empty(t, root.list("channels/news/broadcasts", "broadcasts"))
}

func TestAPayoutHasOneIDInTheStatementTheEventAndTheConsole(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Rules = 1, quickRules()
	spec.Rules.RoundMs, spec.Rules.ClaimRounds, spec.Rules.ReceiptRounds, spec.Rules.UnlockRounds = 100, 20, 20, 80
	n := startNetwork(t, spec)
	root := n.serveAPI()
	n.tombola("operator", "withdraw", "operator-2", "--amount", "700", "--id", "März/1").ok()
	root.call(200, `POST /v1/accounts/demo/withdraw {"id": "refund-1", "deposit": 5}`)
	require.Contains(t, n.tombola("operator", "statement", "operator-2").ok(), `"März/1"`)

	require.Subset(t, h.await("withdrawal.unlocked/operator/operator-2/M%C3%A4rz%2F1"), object{"operator": "operator-2", "withdrawal": "März/1", "amount": 700.0})
	require.Subset(t, h.await("withdrawal.unlocked/account/demo/refund-1"), object{"account": "demo", "withdrawal": "refund-1", "amount": 5.0})
	require.Subset(t, root.list("operators/operator-2/statement", "payouts")[0], object{"id": "März/1", "amount": 700.0})
	require.Empty(t, root.list("operators/operator-1/statement", "payouts"))
	require.Subset(t, root.list("operators?limit=1&after=operator-1", "operators")[0], object{"name": "operator-2", "active_workers": 1.0, "withdrawn": 700.0})
	require.Regexp(t, `\noperator-2 +1 +\d+ +0 +700\n`, n.tombola("operator", "list").ok())

	p := page{t, openBrowser(t, n.startConsole())}
	p.openTable("operators")
	p.click(`[data-withdrawals="operator-2"]`)
	p.shows("#evidence", "Unlocked .* 700, id März/1")
}
