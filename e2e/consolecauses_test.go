package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/nextversion"
)

// withUsualWindow gives the gateways a real network's window, from which gaps soon leave.
func withUsualWindow(spec cluster.Spec) cluster.Spec {
	spec.Customize = usualWindowSpec.Customize
	return spec
}

func TestGapsThatWorkersCauseAreTheNetworksThoughTheUplinkHasStalled(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	c := n.createChannel("news")
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	awaitSegments(t, c, 2)
	p := page{t, openBrowser(t, n.startConsole())}
	p.click(`a[href="#channel=news"]`)

	encoder.Signal(syscall.SIGSTOP)
	time.Sleep(5 * time.Second)
	encoder.Signal(syscall.SIGCONT)
	p.shows("#channel-facts", "^uplink stalls")
	for _, w := range n.Workers {
		w.Pause()
	}
	eventually(t, "a gap", func() bool { return n.status().Channels[0].Gaps > 0 })
	for _, w := range n.Workers {
		w.Resume()
	}
	eventually(t, "the workers to be back", func() bool { return n.status().Totals.Connected == len(n.Workers) })
	text := n.tombola("status").ok()
	require.Contains(t, text, "The network is degraded.\n- The channel news is losing video.")
	require.Regexp(t, `news +demo +live, (not served, )?gaps, uplink stalls`, text)
	p.shows("#state", "^Network degraded$")
	p.shows("#channel-alerts", "A segment became a gap.* Its uplink stalls")
	p.photograph("console-gaps-and-stalls")
}

func TestAnEncoderThatReturnsAfterItsIngestProcessCrashedIsNotBlamed(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, withUsualWindow(cluster.Spec{Ledgers: 1, Gateways: 2, Ingests: 1, Workers: 2}))
	c := n.createChannel("show")
	url := n.Ingests[0].RTMPURL(c.StreamKey)
	encode(t, url, smallPicture, withSound)
	p := page{t, openBrowser(t, n.startConsole())}
	p.do(chromedp.EmulateViewport(1280, 1000))
	p.click(`a[href="#channel=show"]`)
	p.shows("#channel-tiles", "^Source 160×90")
	blamed := p.record("check the encoder|encoder has stopped")

	for i, away := range []time.Duration{2 * time.Second, 20 * time.Second} {
		eventually(t, "a playlist without gaps", func() bool { s := n.status().Channels[0]; return s.Listed > 2 && s.Condition == "" })
		n.Ingests[0].Kill()
		time.Sleep(away)
		require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
		back := n.status().Channels[0].Next
		encode(t, url, smallPicture, withSound)
		eventually(t, "the gaps to leave the playlist", func() bool {
			s := n.status().Channels[0]
			require.NotContains(t, s.Conditions, "input has gaps")
			if slices.Contains(s.Conditions, "had gaps") {
				p.photograph(fmt.Sprint("console-ingest-crashed-", i))
			}
			return s.Next > back+3 && s.Gaps == 0
		})
	}
	p.shows("#channel-troubles", "its ingest process, ingest-1, stopped")
	require.Empty(t, blamed())
}

func TestStaffSeeARefereeDieAndWhatHoldsUpAnUpgrade(t *testing.T) {
	t.Parallel()
	next := filepath.Join(nextversion.Build(t, "tombola"), "tombola")
	n := startNetwork(t, cluster.Spec{Gateways: 2, Referees: 2, Workers: 1})
	p := page{t, openBrowser(t, n.startConsole())}
	p.openTable("referees")
	p.shows("#rows", "^referee-1 up 2 referee-2 up 2$")
	p.showsWell(n, "")

	n.Referees[1].Kill()
	p.shows("#alert", "Of the referees, referee-2 is not connected. If the last one fails too")
	p.shows("#rows", "^referee-2 not connected 0 referee-1 up 2$")
	p.photograph("console-referee-lost")
	require.Regexp(t, `(?s)^The network is at risk.*referee-2 +not connected`, n.tombola("status").ok())
	n.tombola("network", "revoke", "referee", "referee-2").ok()
	p.shows("#rows", "^referee-1 up 2$")

	n.Gateways[1].Kill()
	eventually(t, "the gateway to be absent", func() bool { return n.status().Gateways[0].Absent })
	for _, node := range slices.Concat(n.Ledgers, n.Gateways[:1], n.Referees[:1]) {
		node.Binary = next
		require.NoError(t, node.Restart(bounded(t)))
	}
	const heldUp = "5 of 6 nodes know .* will refuse, because gateway-2 is not connected"
	p.shows("#alert", heldUp)
	p.openTable("releases")
	p.shows("#rows", "^gateway-2 gateway unknown, not connected")
	p.photograph("console-upgrade-held-up")
	require.Regexp(t, heldUp, n.tombola("status").ok())
	n.tombola("upgrade", "finalize").fails(1, `gateway "gateway-2" is not connected`)
}

func TestConsoleHasTheRightWordsForSuspensionsFrozenGatewaysAndAReturningLedger(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Gateways: 2, Ingests: 1, Workers: 1})
	n.createChannel("news")
	p := page{t, openBrowser(t, n.startConsole())}

	n.tombola("account", "suspend", "demo").ok()
	p.openTable("accounts")
	p.shows("#rows", "^demo suspended")
	p.photograph("console-suspended")
	require.Regexp(t, `news +demo +suspended `, n.tombola("status").ok())

	p.openTable("ingest")
	p.shows("#rows", "^ingest-1 up")
	wrong := p.record("heard by no gateway|ingest process|start the gateways")
	for _, g := range n.Gateways {
		g.Pause()
	}
	p.shows("#alert", "^No gateway is serving.* stopped, hung or been cut off")
	p.shows("#rows", "^ingest-1 unknown")
	require.Equal(t, "0", p.eval(`document.querySelectorAll('#rows .bad, #tabs [href="#table=ingest"] .bad').length`))
	p.photograph("console-gateways-frozen")
	for _, g := range n.Gateways {
		g.Resume()
	}
	p.showsWell(n, "")

	n.Ledgers[0].Kill()
	n.Ledgers[1].Kill()
	p.shows("#alert", "^The ledger does not answer")
	time.Sleep(6 * time.Second) // The gateways' copies of the ledger lapse.
	require.NoError(t, n.Ledgers[0].Start())
	require.NoError(t, n.Ledgers[1].Start())
	eventually(t, "the network to be well", func() bool {
		said := n.tombola("status")
		require.Contains(t, said.stdout, "The network is ", said.stderr)
		require.NotRegexp(t, "(?i)start the gateways|check whether gateway", said.stdout)
		return said.code == 0 && !strings.Contains(said.stdout, "The network is d") // Neither down nor degraded.
	})
	p.showsWell(n, "")
	require.Empty(t, wrong())
}
