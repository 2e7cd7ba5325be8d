package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestConsoleSeesIdleNodesFailWithOneChannelOnAir(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 2, Workers: 4})
	require.NoError(t, n.FillFund(bounded(t), plenty)) // An empty fund would be a trouble once the fault has wasted a prize.
	n.broadcastClip(n.createChannel("newsroom"))
	p := page{t, openBrowser(t, n.startConsole())}
	p.shows("#tiles", "Live channels 1 .* Workers connected 4 ")
	p.showsWell(n, "")

	n.Workers[0].Pause()
	n.Referees[0].Pause()
	// The console reads every 4 s, and TCP would take over a minute.
	frozenAt := n.status().Round
	p.shows("#alert", "Only 3 of 4 bonded workers are connected.* No referee is connected to any gateway")
	require.Less(t, n.status().Round-frozenAt, uint64(60), "rounds of half a second")
	p.photograph("console-frozen")
	n.Workers[0].Resume()
	n.Referees[0].Resume()
	p.showsWell(n, "")

	n.Workers[1].Kill()
	p.shows("#alert", "Only 3 of 4 bonded workers are connected")
	p.openTable("accounts")
	p.matches(`document.querySelectorAll("#rows .good").length`, "^1$")
	for _, node := range n.Nodes() {
		node.Kill()
	}
	p.shows("#alert", "^The ledger does not answer")
	p.shows("#rows", "^demo unknown")
	require.Equal(t, "0", p.eval(`document.querySelectorAll(".pill.good").length`))
	p.photograph("console-all-dead")
}

func TestConsoleBlamesWhoeverFailedAndKnowsWhoRunsDryFirst(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 3, Workers: 2})
	require.NoError(t, n.FillFund(bounded(t), plenty)) // An empty fund would be a trouble once the fault has wasted a prize.
	long := strings.Repeat("w", 64)
	require.NoError(t, n.AddAccounts(bounded(t), &cluster.Account{Name: "fast", Deposit: 90_000_000}, &cluster.Account{Name: long, Deposit: 60_000_000}))
	broadcast := func(name, account, picture string, gateway *cluster.Node) *cluster.Process {
		return encode(t, gateway.RTMPURL(n.createChannel(name, "--account", account, "--ladder", "360p:360:700:0").StreamKey), picture, withoutSound)
	}
	crashing := broadcast("alpha", "fast", "s=640x360:r=60", n.Gateways[0])
	broadcast("omega", long, "s=640x360:r=15", n.Gateways[2])
	p := page{t, openBrowser(t, n.startConsole())}
	p.shows("#rows", "^alpha live fast .* omega live w+")
	const stateIsOnScreen = `[...document.querySelectorAll("#rows .pill")].every((pill) => pill.getBoundingClientRect().right <= innerWidth)`
	for _, width := range []int64{360, 800, 1280} {
		p.do(chromedp.EmulateViewport(width, 900))
		require.Equal(t, "true", p.eval(stateIsOnScreen), width)
		p.photograph(fmt.Sprint("console-long-name-", width))
	}
	p.openTable("accounts")
	p.shows("#rows", `^fast \d+ (h|days) 1 .* w+ \d+ (h|days) 1 `)
	p.photograph("console-balances")

	p.openTable("channels")
	p.eval(`document.querySelector('a[href="#channel=alpha"]').focus()`)
	n.Gateways[2].Kill()
	p.shows("#rows", "^omega gateway lost w+")
	require.Equal(t, "#channel=alpha", p.eval("document.activeElement.hash"), "the focus must follow its row")
	p.eval(`location.hash = "channel=omega"`)
	p.shows("#channel-alerts", "^The gateway that had its encoder has failed: gateway-3")
	require.NotContains(t, p.eval(`document.getElementById("channel-alerts").innerText`), "stopped sending")
	p.photograph("console-gateway-lost")

	n.tombola("channel", "delete", "omega", "--account", long).ok()
	n.tombola("gateway", "remove", "gateway-3").ok()
	p.eval(`location.hash = "channel=alpha"`)
	p.showsWell(n, "Network ")
	crashing.Kill()
	eventually(t, "the channel to fall silent", func() bool {
		s := n.status()
		require.Empty(t, troubles(s))
		return s.Channels[0].Silent
	})
	p.shows("#channel-alerts", "^Its encoder has stopped sending")
}

func TestConsoleDoesNotBlameTheUplinkOfAnAccountThatRunsDry(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	require.NoError(t, n.AddAccounts(bounded(t), &cluster.Account{Name: "poor", Deposit: 800}))
	c := n.createChannel("news", "--account", "poor")
	encode(t, c.RTMPURL, tallPicture, withSound)
	p := page{t, openBrowser(t, n.startConsole())}
	p.click(`a[href="#channel=news"]`)
	p.shows("#channel-tiles", "^Source 640×720")
	p.eval(`(window.seen = new Set(), setInterval(() => seen.add(document.getElementById("channel").innerText.match(/uplink stalls/i)?.[0]), 100))`)
	p.shows("#channel-alerts", "^Its account, poor, has run dry")
	eventually(t, "several refusals", func() bool { return n.status().LastMinute.Refused >= 3 })
	refusedAt := n.status().Channels[0].Next
	n.tombola("account", "fund", "poor", "--deposit", "100000000", "--id", "rescue").ok()
	eventually(t, "the video to go on", func() bool { return n.status().Channels[0].Next > refusedAt+4 })
	p.matches(`document.getElementById("channel-alerts").innerText.includes("run dry")`, "false")
	require.Empty(t, p.eval(`[...seen].join("")`))
}
