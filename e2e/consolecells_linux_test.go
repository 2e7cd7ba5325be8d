package e2e

import (
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestTheConsoleStatusAndChannelShowAgreeOnADeadCellAndADeadLedger(t *testing.T) {
	t.Parallel()
	n := startCells(t, cluster.Spec{Recorders: 2})
	n.serveAPI()
	token := n.newToken("alice", "read,moderate")
	n.broadcasterOf(n.accountIn(1, "east"), n.gatewaysIn(1)...).stream()
	n.broadcasterOf(n.accountIn(2, "west"), n.gatewaysIn(2)...).stream()
	n.awaitStandby(2, "west")
	n.awaitGatewaysRead()
	link, _ := n.startLogged("console", "--moderation")
	p := page{t, openBrowser(t, link)}
	p.shows("#rows", "east live .*west live")
	p.click("#sign-in summary")
	p.do(chromedp.SendKeys(chromedp.CSS("#sign-in input"), token+kb.Enter))
	p.matches("document.activeElement.textContent", "^Moderating as alice$")
	recorder := cluster.InCell(1, n.Recorders)[0]
	p.openTable("recorders")
	p.shows("#rows", recorder.Name+" up")

	killAll(slices.Concat(n.CellNodes(1), n.gatewaysIn(1), cluster.InCell(1, n.Recorders)))
	p.shows("#rows", recorder.Name+" unknown")
	p.openTable("channels")
	p.shows("#rows", "east unknown .*west live")
	p.shows("#tiles", `(?i)Live channels 1 \d of all \d in trouble, \d unknown`)
	p.shows("#alert", "Cell 1 does not answer.* Start or reconnect cell-1-.* No gateway of cell 1 is serving")
	require.NotContains(t, p.eval(`document.getElementById("alert").innerText`), "must use the other")
	require.Equal(t, "unknown", n.channelState("east"))
	require.Regexp(t, `\neast +east +unknown`, n.tombola("status").stdout)
	p.eval(`location.hash = "table=gateways&q=answer"`)
	p.shows("#matches", "^3 found")
	p.eval(`location.hash = "channel=east"`)
	p.shows("#channel-alerts", "^Cell 1 does not answer")
	p.shows("#channel-broadcasts", "broadcast 1")

	killAll(n.Ledgers)
	p.shows("#channel-moderations", "^No ledger node answered, so try again$")
	p.eval(`location.hash = "table=channels"`)
	p.shows("#alert", "money group is silent.* Start or reconnect "+n.Ledgers[0].Name)
	p.shows("#rows", "west live")
	require.Regexp(t, `(?s)money group is silent.*Start or reconnect.*\nwest +west +live`, n.tombola("status").stdout)
}
