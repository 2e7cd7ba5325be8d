package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ingest"
)

// record returns a function that gives every match of a pattern that the page's alerts, rows and troubles have shown since.
func (p page) record(pattern string) func() string {
	p.eval(fmt.Sprintf(`(window.seen = new Set(), setInterval(() => {
		for (const id of ["alert", "rows", "channel-alerts", "channel-troubles"]) seen.add(document.getElementById(id).innerText.match(new RegExp(%q, "i"))?.[0]);
	}, 100))`, pattern))
	return func() string { return p.eval(`[...seen].join("")`) }
}

func TestConsoleNamesAGatewayThatWasPausedAndBlamesNoEncoder(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	encode(t, n.createChannel("steady").RTMPURL, smallPicture, withSound)
	impatient := encode(t, n.createChannel("impatient").RTMPURL, smallPicture, withSound)
	link := n.startConsole()
	table, channel := page{t, openBrowser(t, link)}, page{t, openBrowser(t, link)}
	channel.click(`a[href="#channel=impatient"]`)
	channel.shows("#channel-tiles", "^Source 160×90")
	table.shows("#rows", `^impatient live demo [1-9].* steady live demo [1-9]`)
	const blame = "encoder broke off|input has gaps|uplink stalls|its uplink|encoder has stopped|whether it crashed|no worker made"
	blamed := []func() string{table.record(blame), channel.record(blame)}

	n.Gateways[0].Pause()
	time.Sleep(ingest.IdleTimeout + 2*time.Second)
	impatient.Kill() // As one does whose writes time out.
	n.Gateways[0].Resume()
	table.shows("#alert", "gateway-1 was paused")
	table.shows("#rows", "impatient gateway paused demo")
	channel.shows("#channel-alerts", `^Its gateway, gateway-1, was paused or had no CPU for 2\d s`)
	resumedAt := time.Now()
	eventually(t, "the steady encoder to be on air still", func() bool {
		var h manage.Health
		n.tombola("channel", "health", "steady", "--json").into(&h)
		if h.Feed == nil {
			return false
		}
		newest := h.Feed.Recent[len(h.Feed.Recent)-1]
		return !newest.Gap && time.Duration(newest.AgeMs)*time.Millisecond < time.Since(resumedAt)-4*time.Second
	})
	for _, seen := range blamed {
		require.Empty(t, seen())
	}
}
