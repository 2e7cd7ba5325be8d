package e2e

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestConsoleKeepsTheCostOfAChannelThatListsNothingOrSaysThatItIsUnknown(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2})
	// At the price of 720p, small would run dry first, and within the hour.
	require.NoError(t, n.AddAccounts(bounded(t), &cluster.Account{Name: "small", Deposit: 800_000}))
	encode(t, n.Gateways[1].RTMPURL(n.createChannel("news", "--account", "small").StreamKey), "s=160x90:r=5", withoutSound)
	p := page{t, openBrowser(t, n.startConsole())}
	p.openTable("accounts")
	const measured = `^small \d+ (h|days) 1 [1-9]`
	p.shows("#rows", measured)

	n.Gateways[1].Kill()
	p.shows("#alert", "gateway-2 is not serving")
	require.Regexp(t, measured, strings.Join(strings.Fields(p.eval(`document.getElementById("rows").innerText`)), " "))
	require.NotContains(t, p.eval(`document.getElementById("alert").innerText`), "dry")

	fresh := page{t, openBrowser(t, n.startConsole())}
	fresh.openTable("accounts")
	fresh.shows("#rows", "small unknown 1 – ")
	require.Regexp(t, `small +1 .* unknown +unknown`, n.tombola("status").stdout)
}

func TestConsoleWorksBehindAnHTTPSProxy(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	n.createChannel("news")
	address, err := cluster.FreeAddress()
	require.NoError(t, err)
	origin := &url.URL{Scheme: "http", Host: address}
	proxy := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(origin))
	t.Cleanup(proxy.Close)
	const name = "console.test"
	base := strings.Replace(proxy.URL, "127.0.0.1", name, 1)
	link := n.startConsole("--listen", origin.Host, "--url", base)
	require.True(t, strings.HasPrefix(link, base+"/#token="), link)

	p := page{t, openBrowser(t, link, chromedp.Flag("ignore-certificate-errors", true), chromedp.Flag("host-resolver-rules", "MAP *.test 127.0.0.1"), chromedp.Flag("no-proxy-server", true))}
	p.shows("#rows", "^news off air demo")
	require.Equal(t, base+"/", p.eval("location.href + document.cookie"))
	p.click(`a[href="#channel=news"]`)
	p.shows("#channel-alerts", "It is off air")
	p.do(chromedp.Reload())
	p.shows("#channel-alerts", "It is off air")
	p.do(chromedp.Navigate(strings.Replace(link, name, "other.test", 1)))
	p.shows("body", "does not answer to this host name")
}

func TestConsoleFollowsLinksToTheRightRowsAndDoesNotGuess(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	require.NoError(t, n.AddAccounts(bounded(t), &cluster.Account{Name: "news", Deposit: 1_000_000, Channels: []cluster.Channel{{Name: "weather"}}}))
	require.NoError(t, n.AddOperators(bounded(t), &cluster.Operator{Name: "active", Funds: 1}))
	n.createChannel("news")
	link := n.startConsole()
	p := page{t, openBrowser(t, link)}
	p.openTable("accounts")
	p.click(`#rows a[title="news"]`)
	p.shows("#rows", "^weather off air news 0 0 0 Watch ↗$")
	p.openTable("operators")
	p.click(`#rows a[title="active"]`)
	p.shows("#rows", `^Nothing matches "active"$`)

	p.eval(`location.hash = "token=OLD"`)
	p.shows("#matches", "^2 found")
	require.Empty(t, p.eval("location.hash"))

	n.Ledgers[0].Kill()
	p.do(chromedp.Navigate(n.startConsole()))
	p.shows("#state", "Down")
	p.eval(`location.hash = "channel=news"`)
	p.shows("#channel-facts", "^Unknown, since the ledger does not answer")
}
