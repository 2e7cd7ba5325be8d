package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

const blamesAnother = "its uplink|uplink stalls|encoder has stopped|encoder broke off|input has gaps|ledger took|the gateway was paused|gateway paused|no video"

func TestConsoleNamesAnIngestProcessThatPausesOrDies(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Gateways: 2, Ingests: 2, Workers: 2})
	encode(t, n.Ingests[0].RTMPURL(n.createChannel("show").StreamKey), smallPicture, withSound)
	p := page{t, openBrowser(t, n.startConsole())}
	p.click(`a[href="#channel=show"]`)
	p.shows("#channel-tiles", "^Source 160×90")

	t.Run("a pause", func(t *testing.T) {
		p := page{t, p.tab}
		n.Ingests[0].Pause()
		time.Sleep(6 * time.Second)
		n.Ingests[0].Resume()
		p.shows("#channel-incidents", "(?i)its ingest process, ingest-1, was paused")
		require.NotRegexp(t, `ledger took [2-9]`, p.eval(`document.getElementById("channel-incidents").innerText`))
	})
	t.Run("a death", func(t *testing.T) {
		p := page{t, p.tab}
		n.Ingests[0].Kill()
		p.shows("#channel-alerts", "The ingest process that had its encoder, ingest-1, has stopped")
		p.shows("#state", "^Network degraded$")
		p.shows("#channel-facts", "^ingest lost")
		require.NotRegexp(t, blamesAnother, p.eval(`document.getElementById("channel-alerts").innerText`))
	})
}

func TestAFrozenGatewayHidesNoIngestProcess(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	p := page{t, openBrowser(t, n.startConsole())}
	p.openTable("ingest")
	p.shows("#rows", "^ingest-1 up")
	seen := p.record("ingest process|heard by no gateway")
	for _, g := range n.Gateways {
		time.Sleep(3 * time.Second) // Some check-ins pass.
		g.Pause()
		require.Empty(t, n.status().Ingests[0].Problem, "just after %s froze", g.Name)
		p.shows("#alert", g.Name+" is not serving")
		g.Resume()
		p.shows("#tiles", "Gateways up 2 of 2")
	}
	require.Empty(t, seen())
}
