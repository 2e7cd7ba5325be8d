package e2e

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/s3server"
	"github.com/tombola-live/tombola/internal/testutil/nextversion"
)

func TestConsoleTablesSayWhatStatusDoes(t *testing.T) {
	t.Parallel()
	next := filepath.Join(nextversion.Build(t, "tombola"), "tombola")
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: 2, Recorders: 1})
	require.NoError(t, cluster.Start(bounded(t), n.Recorders...))
	n.playClip(n.createChannel("news"))
	n.createChannel("club", "--playback-policy", "signed")
	long := strings.Repeat("w", 60)
	require.NoError(t, n.AddAccounts(bounded(t), &cluster.Account{Name: long, Deposit: 1, Channels: []cluster.Channel{{Name: long}}}))
	n.tombola("channel", "suspend", long).ok()
	link := n.startConsole()
	tab := openBrowser(t, strings.Split(link, "#")[0])
	step := func(name string, check func(*testing.T, page)) {
		t.Run(name, func(t *testing.T) { check(t, page{t, tab}) })
	}

	step("a command is set as code", func(_ *testing.T, p page) { p.shows("#alert code", "^tombola console$") })
	page{t, tab}.do(chromedp.Navigate("about:blank"), chromedp.Navigate(link))
	step("a long name leaves room for the last column", func(t *testing.T, p page) {
		p.shows("#rows", "news live .*"+long)
		p.photograph("console-long-name")
		require.Equal(t, "true", p.eval(`((e) => e.scrollWidth <= e.clientWidth)(document.querySelector(".scroll"))`))
	})
	step("a middle click asks for a token", func(_ *testing.T, p page) {
		p.eval("window.open = () => (window.opened = {location: {}})")
		p.eval(`document.querySelector("[data-private]").dispatchEvent(new MouseEvent("auxclick", {button: 1, bubbles: true, cancelable: true}))`)
		p.matches("window.opened?.location.href", `/watch/club\?token=.`)
	})
	step("a search finds each state", func(_ *testing.T, p page) {
		for state, name := range map[string]string{"live": "news", "off air": "club", "suspended": long} {
			p.eval(fmt.Sprintf(`location.hash = "table=channels&q=%s"`, state))
			p.shows("#rows", "^"+name+" "+state+" [^↗]*↗$")
		}
	})
	step("the fund and the backups", func(_ *testing.T, p page) {
		p.shows("#tiles", `has [\d,]+, and has repaid \d`)
		p.openTable("ledger")
		p.shows("#rows", `\d+ (s|min) ago$`)
	})
	step("on a phone, evidence opens at its top", func(t *testing.T, p page) {
		p.do(chromedp.EmulateViewport(360, 300))
		defer p.do(chromedp.EmulateViewport(1280, 720))
		p.eval(`import("/console/evidence.js").then((m) => m.showEvidence({round: 1, state: "overturned"}))`)
		p.shows("#evidence", "The referee signed")
		require.Equal(t, "0,", p.eval(`[evidence.scrollTop, evidence.close()]`))
	})
	step("an upgrade", func(t *testing.T, p page) {
		n.Recorders[0].Binary = next
		require.NoError(t, n.Recorders[0].Restart(bounded(t)))
		p.shows("#alert", `An upgrade is under way: 1 of \d nodes`)
		p.openTable("releases")
		p.shows("#rows", fmt.Sprint("recorder-1 recorder ", nextversion.Release, " ", nextversion.Version, " .*2 connected worker"))
		p.photograph("console-releases")
	})
	step("a ledger with no quorum", func(_ *testing.T, p page) {
		p.openTable("recorders")
		p.shows("#rows", "^recorder-1 up")
		n.Ledgers[0].Kill()
		n.Ledgers[1].Kill()
		p.shows("#alert", "1 of its 3 nodes can be reached")
		p.shows("#rows", "^recorder-1 unknown .* – – –$")
		p.shows("#tiles", "ledger nodes 0 of 3 serving, 1 reached")
	})
}

func TestConsoleBehindAnHTTPSProxyShowsARecordersStore(t *testing.T) {
	t.Parallel()
	t.Run("folder", func(t *testing.T) { watchRecorderThroughProxy(t, nil, "a folder, only as safe as its disk") })
	t.Run("s3", func(t *testing.T) {
		store, err := s3server.Start(t.Context(), t.TempDir())
		if errors.Is(err, exec.ErrNotFound) {
			t.Skip(err)
		}
		require.NoError(t, err)
		t.Cleanup(store.Stop)
		watchRecorderThroughProxy(t, cluster.Settings{"store": s3server.URL(store.Endpoint), "access_key": s3server.Key.AccessKey, "secret_key": s3server.Key.SecretKey}, "S3")
	})
}

func watchRecorderThroughProxy(t *testing.T, store cluster.Settings, shown string) {
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2, Recorders: 1, Customize: func(n *cluster.Node) {
		if n.Role == cluster.Recorder {
			maps.Copy(n.Settings, store)
		}
	}})
	require.NoError(t, cluster.Start(bounded(t), n.Recorders...))
	n.playClip(n.createChannel("news", "--recording", "automatic"))

	listen := net.JoinHostPort(n.Recorders[0].Host, "7300")
	proxy := httptest.NewTLSServer(proxyTo(t, "http://"+listen))
	t.Cleanup(proxy.Close)
	public, err := url.Parse(proxy.URL)
	require.NoError(t, err)
	public.Host = "console.localhost:" + public.Port()
	link := n.startConsole("--listen", listen, "--url", public.String())
	require.True(t, strings.HasPrefix(link, public.String()), link)
	p := page{t, openBrowser(t, link, chromedp.IgnoreCertErrors)}
	p.shows("#rows", "^news live")
	p.do(chromedp.Reload())
	p.openTable("recorders")
	p.shows("#rows", `^recorder-1 up \S+ `+shown+" 1 ")
}
