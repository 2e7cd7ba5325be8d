package e2e

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

var moneyOutage = flag.Duration("money-outage", 20*time.Second, "how long stock players watch without the money group")

// played is the seconds of video that the player has shown.
func (s stockPlayers) played() (seconds float64) {
	_, err := fmt.Sscan(s.eval(`document.querySelector("video").currentTime`), &seconds)
	require.NoError(s.t, err)
	return seconds
}

func TestHLSJSPlaysAnEncoderThroughAnOutageOfTheMoneyGroup(t *testing.T) {
	t.Parallel()
	n := startSilenceable(t, cluster.Spec{Ledgers: 3, Gateways: 2, Ingests: 1, Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: {"window": "13.5s"}}})
	require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
	news, late := n.createChannel("news", "--ladder", "240p:240:400"), n.createChannel("late", "--ladder", "240p:240:400")
	players := openStockPlayers(t)
	encode(t, n.Ingests[0].RTMPURL(news.StreamKey), smallPicture, withSound)
	awaitSegments(t, news, 4)
	players.watchWith("hls.js", news)
	eventually(t, "a picture", func() bool { return players.played() > 0 })
	before, began := players.played(), time.Now()

	n.silence(moneyIsDead)
	encode(t, n.Ingests[0].RTMPURL(late.StreamKey), smallPicture, withSound)
	awaitSegments(t, late, 3)
	require.Empty(t, players.errorWithin("hls.js", time.Until(began.Add(*moneyOutage))))
	n.endSilence()
	require.Empty(t, players.errorWithin("hls.js", 8*time.Second))
	// An outage that stopped the channel would cost all of its length, less the player's buffer.
	t.Logf("in %v the player showed %.1f s", time.Since(began), players.played()-before)
	require.InDelta(t, time.Since(began).Seconds(), players.played()-before, 4)
}
