package e2e

import (
	"os/exec"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

func TestConsoleExplainsEachTroubleOnAPhoneAndByKeyboard(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Workers: 2})
	p := page{t, openBrowser(t, n.startConsole())}
	p.do(chromedp.EmulateViewport(360, 740))
	const width = "document.documentElement.scrollWidth"

	require.NoError(t, n.AddAccounts(bounded(t), &cluster.Account{Name: "stingy", Deposit: plenty}, &cluster.Account{Name: "zero", Deposit: 1}))
	n.tombola("account", "cap", "stingy", "1").ok()
	source := samples.Encode(t, "source.flv", "-f lavfi -i testsrc2=s=160x90:r=15 -t 4 -c:v libx264 -preset veryfast -g 30 -bf 0 -pix_fmt yuv420p")
	broadcast := func(name, account, speed string) {
		var c channel
		n.tombola("channel", "create", name, "--account", account, "--json").into(&c)
		background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-readrate", speed, "-stream_loop", "-1", "-i", source, "-c", "copy", "-f", "flv", c.RTMPURL))
	}
	broadcast("capped", "stingy", "1")
	broadcast("unpaid", "zero", "1")
	broadcast("slow", "demo", "0.7")
	n.Referees[0].Kill()
	n.Ledgers[2].Kill()

	p.shows("#alert", "The account zero has run dry. Segments are refused.* tombola account fund")
	p.shows("#alert", "The account stingy has a rate cap below every worker's rate")
	p.shows("#alert", "No referee is connected to any gateway. A cheat cannot be convicted")
	p.shows("#alert", "The ledger is one failure from stopping: ledger-3 is not serving")
	p.shows("#state", "^At risk$") // The accounts' troubles are not the network's.
	p.shows("#rows", "slow uplink stalls demo")
	require.Equal(t, "360", p.eval(width))

	p.do(chromedp.SendKeys(chromedp.CSS(`a[href="#channel=slow"]`), kb.Enter))
	p.shows("#channel-alerts", `Its uplink stalls: in the last 30 s, video reached the gateway up to [\d.]+ s late`)
	p.shows("#channel-tiles", "^Source 160×90 15 frames a second")
	p.matches(`document.querySelectorAll("#lateness rect").length`, "^[1-9]")
	require.Equal(t, "channel-name 360", p.eval(`document.activeElement.id + " " + `+width))
	p.eval(`location.hash = "channel=capped"`)
	p.shows("#channel-alerts", "rate cap is 1, and the cheapest worker asks 100")
	p.shows("#channel-troubles", "every worker asks more than the account's rate cap of 1")
	p.eval(`location.hash = "channel=unpaid"`)
	p.shows("#channel-alerts", "Its account, zero, has run dry")
	p.eval(`location.hash = "channel=<img src=x>"`)
	p.shows("#channel", "<img src=x> There is no such channel")

	p.eval(`location.hash = ""`)
	p.do(chromedp.SendKeys(chromedp.CSS(`#tabs a[href="#table=accounts"]`), kb.Enter))
	p.shows("#rows", "^zero run dry")
	require.Equal(t, "#table=accounts", p.eval("document.activeElement.hash"), "the focus must outlast a refresh")

	// Frozen workers keep their links.
	p.openTable("gateways")
	for _, w := range n.Workers {
		w.Pause()
	}
	p.shows("#alert", "No worker is connected")

	for _, node := range append(n.Workers, n.Gateways...) {
		node.Kill()
	}
	p.shows("#state", "^Down$")
	p.shows("#alert", "^No gateway is serving. Nobody can broadcast or watch")
	p.shows("#tiles", "Gaps, last minute – unknown Workers connected – unknown")
	p.shows("#segments .legend", "decided –")
	p.shows("#rows", `^gateway-1 (no answer|absent) \S+( –){7} gateway-2`)
}
