package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestConsoleShowsWholeNamesOnAPhoneAndKeepsItsPlace(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	const account = "northern-regional-broadcasting-company"
	n.tombola("account", "create", account).ok()
	for _, name := range []string{"northern-regional-evening-news-1", "northern-regional-evening-news-2", "weather"} {
		n.createChannel(name, "--account", account)
	}
	p := page{t, openBrowser(t, n.startConsole())}
	p.do(chromedp.EmulateViewport(360, 740))
	p.shows("#matches", "^3 found")

	p.eval(`location.hash = "q=evening&sort=bogus"`)
	p.shows("#matches", "^2 found")
	require.Equal(t, "true", p.eval(`[...document.querySelectorAll("#rows .name")].every((name) => name.scrollWidth <= name.clientWidth)`), "no name is cut")
	require.Equal(t, "true", p.eval(`[...document.querySelectorAll("#rows .pill")].every((pill) => pill.getBoundingClientRect().right <= innerWidth)`))

	p.click("#rows a")
	p.shows("#channel-alerts", "has never been funded")
	p.click("#back")
	p.shows("#matches", "^2 found")

	p.openTable("accounts")
	p.shows("#rows", account+" not funded")
	n.Workers[1].Kill()
	p.eval(`location.hash = "table=workers&q=not connected"`)
	p.shows("#rows", fmt.Sprintf(`^%.16s operator-2 not connected [^a-z]*$`, n.Workers[1].Key))
}

func TestStatusSaysThatARestartedLedgerNodeNeedsTheDeadOne(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: 1})
	n.Ledgers[0].Kill()
	n.Ledgers[1].Kill()
	require.NoError(t, n.Ledgers[1].Start())
	// Without the ledger, a dead node is known only by its address.
	eventually(t, "the alert", func() bool {
		return strings.Contains(n.tombola("status").stdout, "needs "+n.Ledgers[0].Link()+": ledger-2 has restarted")
	})
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers[0]))
	eventually(t, "the ledger", func() bool {
		return !slices.ContainsFunc(n.status().Alerts, func(a status.Alert) bool { return a.State == status.Down })
	})
}
