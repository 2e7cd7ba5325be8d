package e2e

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// recordReplays returns a function that names each segment which has come on screen since, after a later one or in another session.
func (p *player) recordReplays() func() string {
	p.eval(`(() => {
		const chain = document.getElementById("chain"), video = document.getElementById("video");
		let last = {position: -1};
		window.replays = [];
		new MutationObserver(() => {
			const now = {position: +chain.dataset.position, source: video.currentSrc};
			if (now.position < last.position || now.position === last.position && now.source !== last.source) replays.push(now.position + " after " + last.position);
			last = now;
		}).observe(chain, {attributeFilter: ["data-position"]});
	})()`)
	return func() string { return p.eval(`replays.join(", ")`) }
}

// An ended playlist is as it was when the player can read it again.
func TestPlayerShowsNothingTwiceThroughAnOutageOfTheLedger(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2, Customize: func(n *cluster.Node) {
		if n.Role == cluster.Gateway {
			n.Settings["window"] = "60s"
		}
	}})
	c := n.createChannel("newsroom")
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, c.WatchURL)
	p.playsOn("from the start")
	replays := p.recordReplays()
	encoder.Signal(syscall.SIGINT)
	p.shows("#state", "The broadcast has ended")

	n.Ledgers[0].Kill()
	p.shows("#state", "Unavailable")
	require.NoError(t, n.Ledgers[0].Start())
	p.shows("#state", "The broadcast has ended")
	require.Empty(t, replays())
	encode(t, c.RTMPURL, smallPicture, withSound)
	p.playsOn("with the next broadcast")
	require.Empty(t, replays())
}
