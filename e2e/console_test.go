package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// startConsole runs `tombola console` until the test ends, and returns the link that it prints.
func (n *network) startConsole(flags ...string) string {
	log := filepath.Join(n.t.TempDir(), "log")
	process, err := cluster.Spawn(exec.Command(binary, append([]string{"console", "--dir", string(n.Folder), "--listen", "127.0.0.1:0", "--json"}, flags...)...), log)
	require.NoError(n.t, err)
	n.t.Cleanup(process.Kill)
	var printed struct {
		Link string `json:"console_url"`
	}
	eventually(n.t, "the console's link", func() bool {
		text, _ := os.ReadFile(log)
		require.Nil(n.t, process.State(), "the console ended: %s", text)
		return json.Unmarshal(text, &printed) == nil
	})
	return printed.Link
}

// troubles returns a network's alerts, less the one that the test machine's own disk sets off if it is nearly full.
func troubles(s status.Summary) []status.Alert {
	return slices.DeleteFunc(slices.Clone(s.Alerts), func(a status.Alert) bool { return strings.HasPrefix(a.What, "The disk is nearly full") })
}

// showsWell waits until the network has no troubles, and the page says so.
func (p page) showsWell(n *network, prefix string) {
	p.t.Helper()
	eventually(p.t, "a network without troubles", func() bool {
		s, want := n.status(), "healthy"
		if len(s.Alerts) > 0 {
			want = "at risk"
		}
		return len(troubles(s)) == 0 && strings.EqualFold(p.eval(`document.querySelector("#state")?.innerText`), prefix+want)
	})
}

func (p page) openTable(name string) {
	p.t.Helper()
	link := fmt.Sprintf(`#tabs a[href="#table=%s"]`, name)
	p.click(link)
	p.shows(link+`[aria-current="true"]`, `\d`)
}

func TestConsoleShowsANetworkOfThousandsAndItsTroubles(t *testing.T) {
	t.Parallel()
	const markup = "<img src=x>"
	n := startNetwork(t, cluster.Spec{Gateways: 3, Rules: money.DefaultRules(), Customize: func(n *cluster.Node) {
		if n.Name == "gateway-3" {
			n.Settings["url"] = "http://gateway.invalid/" + markup
		}
	}})
	link := n.startConsole()
	base, _, _ := strings.Cut(link, "#")
	p := page{t, openBrowser(t, base)}
	p.shows("body", `Locked Open the link that tombola console printed[^.]*\.$`)
	p.do(chromedp.Navigate("about:blank"), chromedp.Navigate(link))
	p.showsWell(n, "")
	require.Equal(t, base, p.eval("location.href + document.cookie"), "the token and the cookie must be out of sight")

	// These come after the console's first read, so they reach it as changes.
	big := &cluster.Account{Name: "big", Deposit: 1<<53 + 1}
	for i := range 5999 {
		big.Channels = append(big.Channels, cluster.Channel{Name: fmt.Sprintf("idle-%04d", i)})
	}
	require.NoError(t, n.AddAccounts(bounded(t), big))
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	cheat := n.Workers[0]
	n.impersonate(cheat, func(cfg *worker.Config) {
		cfg.Engine = wrongEngine{honest, new(atomic.Int64)}
		cfg.WrapLedger = func(l worker.Ledger) worker.Ledger { return &deafLedger{Ledger: l} }
	})
	c := n.createChannel("newsroom")
	n.playClip(c)

	p.shows("#matches", "^6,000 found · page 1 of 240$")
	p.shows("#rows", "^newsroom live demo ")
	require.Equal(t, c.WatchURL+"#key="+n.Network.Key.String(), p.eval(`document.querySelector("#rows a[target]").href`))
	p.click("#next")
	p.shows("#rows", "^idle-0024 off air big ")
	p.click("#head a")
	p.shows("#rows", "^idle-0000 ")
	p.do(chromedp.SendKeys(chromedp.CSS("#search"), "idle-4321"))
	p.shows("#rows", "^idle-4321 off air big 0 0 0 Watch ↗$")
	p.do(chromedp.SendKeys(chromedp.CSS("#search"), markup))
	p.shows("#rows", "^Nothing matches idle-4321"+markup+"$")
	p.shows("#waits .legend", `p50 [\d.]+ m?s p99 [\d.]+ m?s`)
	p.matches(`document.querySelector("#waits path")?.getAttribute("d")`, `^M[\d.]+,[\d.]+`)
	require.Regexp(t, `Wait p50/p99/p99.9: \d+/\d+/\d+ ms`, n.tombola("status").ok())

	p.openTable("accounts")
	p.shows("#rows", `^demo \d+ (h|days) 1 .* big not spending 0 0 200 9,007,199,254,740,993 `)
	p.openTable("convictions")
	p.shows("#rows", "held.* Show")
	p.click("[data-evidence]")
	conviction := n.status().Convictions[0]
	p.shows("#evidence", fmt.Sprintf("worker signed Key %s Output %s The referee signed Key %s Output %s", cheat.Key, conviction.Wrong, n.Referees[0].Key, conviction.Right))
	p.shows("#evidence", "held for another [67] days If it is wrong tombola conviction overturn "+conviction.ID)
	p.click("#evidence button")
	p.openTable("operators")
	p.shows("#rows", "^operator-1 0 0 0 0 1 .* operator-2 1 1 ")
	p.click("#rows tr:nth-child(2) a")
	p.shows("#rows", "^"+n.Workers[1].Key.String()[:16]+` operator-2 connected [\d ,]+ builtin-\w+$`)

	for _, table := range []string{"channels", "accounts", "operators", "workers", "convictions", "gateways", "ledger"} {
		p.openTable(table)
		for order := range strings.FieldsSeq(p.eval(`[...document.querySelectorAll("#head a")].map((a) => a.hash).join(" ")`)) {
			p.eval(fmt.Sprintf("location.hash = %q", order))
			_, column, _ := strings.Cut(order, "sort=")
			p.matches(`document.querySelector("[aria-sort$=ending] a")?.hash`, "sort=-?"+strings.TrimPrefix(column, "-")+"$")
		}
	}

	require.NoError(t, cluster.Stop(t.Context(), n.Workers[1:]...))
	p.matches(`document.querySelectorAll("#gaps rect.bad").length`, "^[1-9]")
	p.shows("#tiles", "Live channels 1 1 of all 6,000 in trouble .* Workers connected 0 of 2 bonded")
	p.shows("#state", "Down")
	n.Gateways[2].Kill()
	p.openTable("gateways")
	p.shows("#rows", "^gateway-3 (no answer|absent) http://gateway.invalid/"+markup+" .* gateway-1 up ")

	n.Ledgers[0].Pause()
	n.Ledgers[1].Pause()
	p.openTable("ledger")
	p.shows("#state", "Down")
	p.shows("#alert", "^The ledger does not answer")
	p.shows("#rows", "^ledger-1 no answer .* ledger-2 no answer ")
	p.shows("#tabs", "Channels 6,000")
	n.Ledgers[1].Resume()
	p.shows("#alert", "The ledger is one failure from stopping")

	// A page on another port of the same host is the nearest that a stranger's script can get.
	outsider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><body><script>fetch(%q, {credentials: "include"}).then((r) => r.text(), String).then((text) => document.body.append(text))</script>`, base+"api/tables/accounts")
	}))
	defer outsider.Close()
	p.do(chromedp.Navigate(outsider.URL))
	p.shows("body", "^TypeError: Failed to fetch$")
	p.do(chromedp.Navigate(base))
	p.shows("#matches", "^6,000 found")
}
