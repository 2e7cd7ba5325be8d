package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestVideoJSPlaysPartsWithItsDefaultSettings(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "video.js failed") {
		return
	}
	n := startNetwork(t, usualWindowSpec)
	c := n.createChannel("news", "--low-latency", "--check-percent=5", "--ladder", "240p:240:400")
	players := openStockPlayers(t)
	playFilm(t, 0, 60, "-f", "flv", c.RTMPURL)
	awaitSegments(t, c, 3)
	// They join at different moments of a segment.
	players.eval(fmt.Sprintf(`(window.joined = [], [0, 1, 2, 3, 4, 5].map((i) => setTimeout(() => {
		const player = videojs(document.body.appendChild(document.createElement("video")), {autoplay: true, muted: true});
		player.src({src: %q, type: "application/x-mpegURL"});
		joined.push(player);
	}, 700 * i)))`, beside(c.PlaylistURL, "index.ll.m3u8")))
	players.matches(`joined.filter((p) => p.error() || p.played().length && p.played().end(0) - p.played().start(0) > 2).length`, "^6$")
	require.Empty(t, players.eval(`joined.map((p) => p.error()?.message ?? "").join("")`), "video.js failed")
}
