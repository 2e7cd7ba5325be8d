package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// startLogged runs a command of the program, and returns its log and the first URL in that.
func (n *network) startLogged(args ...string) (url, log string) {
	log = filepath.Join(n.t.TempDir(), "log")
	process, err := cluster.Spawn(exec.Command(binary, append(args, "--listen", "127.0.0.1:0", "--dir", string(n.Folder))...), log)
	require.NoError(n.t, err)
	n.t.Cleanup(process.Kill)
	eventually(n.t, "its address", func() bool {
		text, _ := os.ReadFile(log)
		url = regexp.MustCompile(`http://[\d.:]+(/#token=\w+)?`).FindString(string(text))
		return url != ""
	})
	return url, log
}

func (n *network) newToken(name, scopes string) string {
	var made struct{ Token string }
	n.tombola("token", "create", name, "--scopes", scopes, "--json").into(&made)
	return made.Token
}

// serveLoggedAPI is serveAPI, and returns the path of its log.
func (n *network) serveLoggedAPI() (root backend, log string) {
	url, log := n.startLogged("api")
	return backend{n.t, url, n.newToken("root", "read,channels,moderate,accounts,money,tokens")}, log
}

func (b backend) list(path, field string) (items []object) {
	b.t.Helper()
	for _, item := range b.call(200, "GET /v1/"+path)[field].([]any) {
		items = append(items, item.(object))
	}
	return items
}

func (b backend) awaitViewers(channel string, least, most float64) {
	b.t.Helper()
	began := time.Now()
	eventually(b.t, fmt.Sprintf("%s to have %v to %v viewers", channel, least, most), func() bool {
		viewers := b.call(200, "GET /v1/channels/"+channel)["viewers"].(float64)
		return least <= viewers && viewers <= most
	})
	b.t.Logf("%s had %v to %v viewers after %v", channel, least, most, time.Since(began).Round(time.Second))
}

func TestViewersAreCountedBehindTheCacheAndAtGateways(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: {"forwarded_for_from": []string{"127.0.0.0/8"}}}})
	root := n.serveAPI()
	cdn := startCache(t, cacheAddress(), n.Gateways[0].URL(), n.Gateways[1].URL(), n.Gateways[2].URL())
	for _, c := range []channel{
		n.createChannel("crowded"), n.createChannel("direct"), n.createChannel("abandoned"), n.createChannel("club", "--low-latency", "--check-percent=5", "--playback-policy", "signed"),
	} {
		playFilm(t, 0, 240, "-f", "flv", c.RTMPURL)
	}
	n.createChannel("idle")
	for _, name := range []string{"crowded", "direct", "abandoned"} {
		root.awaitState(name, "live")
		n.viewer(name).await(n.Gateways[0], "240p", 1)
	}
	var players []*cluster.Process
	watch := func(base, channel string) {
		playlist := base + "/hls/" + channel + "/240p.m3u8"
		players = append(players, background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-i", playlist, "-c", "copy", "-f", "null", "-")))
	}
	token := root.call(201, `POST /v1/playback-tokens {"channel": "club", "seconds": 600}`)["token"].(string)
	ours := page{t, openBrowser(t, cdn.url+"/watch/club?token="+token, chromedp.IgnoreCertErrors)}
	ours.eval("performance.setResourceTimingBufferSize(10_000)")
	for range 50 {
		watch(cdn.url, "crowded")
	}
	for _, g := range n.Gateways {
		watch(g.URL(), "direct")
	}
	root.awaitViewers("crowded", 45, 55)
	root.awaitViewers("direct", 3, 3)
	root.awaitViewers("club", 1, 1)
	eventually(t, "our player's start-up time", func() bool {
		playback, _ := root.call(200, "GET /v1/channels/club")["playback"].(object)
		return playback != nil && playback["start_ms"].(float64) > 0
	})
	require.NotContains(t, root.call(200, "GET /v1/channels/crowded"), "playback")
	ours.matches(`performance.getEntriesByType("resource").findLast(({ name }) => name.includes("/audience/"))?.name`, `\.player\?start_ms=\d+&stall_ms=\d+$`)

	var names []any
	for after := ""; ; {
		page := root.call(200, "GET /v1/channels?state=live&sort=viewers&limit=3&after="+after)
		for _, c := range page["channels"].([]any) {
			names = append(names, c.(object)["name"])
		}
		if after, _ = page["next"].(string); after == "" {
			break
		}
	}
	require.Equal(t, []any{"crowded", "direct", "club", "abandoned"}, names)
	require.Regexp(t, `^CHANNEL.*VIEWERS.*\ncrowded .* [45]\d +live\ndirect `, n.tombola("channel", "list", "--sort", "viewers").ok())
	root.call(422, "GET /v1/channels?sort=viewers&after=direct")

	// One client makes up as many viewers as it can, and claims other addresses.
	listed := n.viewer("abandoned").await(n.Gateways[0], "240p", 6)
	newest := int(listed[len(listed)-1].position) / 5 * 5
	for i := range 1000 {
		require.Equal(t, "200 ", cdn.getWith(fmt.Sprintf("/audience/abandoned/%d.14.player", newest-i%2*5), "X-Forwarded-For", fmt.Sprint("192.0.2.", i%250)))
	}
	root.awaitViewers("abandoned", 100, 100)

	for _, player := range players {
		player.Kill()
	}
	root.awaitViewers("crowded", 0, 0)
	require.InDelta(t, 50, root.list("channels/crowded/broadcasts", "broadcasts")[0]["peak_viewers"], 5)
	require.EqualValues(t, 100, root.list("channels/abandoned/broadcasts", "broadcasts")[0]["peak_viewers"])
}
