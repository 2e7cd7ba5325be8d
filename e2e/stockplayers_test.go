package e2e

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

var wrapAfter = flag.Float64("wrap-after", 13.3, "the second of the film at which its timestamps wrap")

// usualWindowSpec has the window that gateways have by default.
var usualWindowSpec = cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2, Customize: func(n *cluster.Node) {
	if n.Role == cluster.Gateway {
		n.Settings["window"] = "13.5s"
	}
}}

// stockPlayers is a page with hls.js, Shaka Player, video.js and Chromium's own player.
type stockPlayers struct{ page }

// A stockReport has the seconds of the film that a player has shown, in order, and its first fatal error.
// Parts counts those that hls.js or Shaka has loaded.
type stockReport struct {
	Shown []int
	Error string
	Parts int
}

func openStockPlayers(t *testing.T) stockPlayers {
	require.DirExists(t, "../web/node_modules/shaka-player", "this test needs `npm ci` in web/")
	mux := http.NewServeMux()
	mux.Handle("/npm/", http.StripPrefix("/npm/", http.FileServer(http.Dir("../web/node_modules"))))
	mux.Handle("/", http.FileServer(http.Dir("testdata")))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return stockPlayers{page{t, openBrowser(t, server.URL+"/stock.html", chromedp.IgnoreCertErrors)}}
}

// watch starts the players. Open any other browser first: Chromium's own player fails if it is short of CPU as it starts.
func (s stockPlayers) watch(c channel) { s.eval(fmt.Sprintf("watch(%q)", c.PlaylistURL)) }

// reach waits until all players have shown a second of the film or a later one.
func (s stockPlayers) reach(second int) (reports map[string]stockReport) {
	s.t.Helper()
	defer func() { s.t.Logf("waiting for second %d: %+v", second, reports) }()
	eventually(s.t, fmt.Sprint("the players to show second ", second), func() bool {
		var err error
		reports, err = chromedp.Run(s.tab, chromedp.Evaluate[map[string]stockReport]("reports"))
		require.NoError(s.t, err)
		for _, r := range reports {
			if len(r.Shown) == 0 || slices.Max(r.Shown) < second {
				return false
			}
		}
		return true
	})
	return reports
}

// playFilm sends a part of a film whose brightness tells its second, in real time.
func playFilm(t *testing.T, from int, seconds float64, output ...string) *cluster.Process {
	return playFilmAt(t, 30, from, seconds, output...)
}

func playFilmAt(t *testing.T, frameRate, from int, seconds float64, output ...string) *cluster.Process {
	film := samples.Encode(t, "film.flv", fmt.Sprintf("-f lavfi -i nullsrc=s=160x90:r=%d,geq=lum=20+3*(%d+floor(T)):cb=128:cr=128 %s -t %f -c:v libx264 -preset veryfast -g %d -sc_threshold 0 -bf 0 -pix_fmt yuv420p", frameRate, from, withSound, seconds, 2*frameRate))
	return background(t, exec.Command("ffmpeg", append([]string{"-v", "error", "-nostdin", "-re", "-i", film, "-c", "copy"}, output...)...))
}

func awaitSegments(t *testing.T, c channel, count int) {
	t.Helper()
	awaitPlaylist(t, c.PlaylistURL, "240p", fmt.Sprint(count, " segments"), func(m *m3u8.Media) bool { return m.MediaSequence+len(m.Segments) >= count })
}

// dropAfter kills an encoder so long after the next segment is listed. It leaves a short segment, and an open playlist.
func dropAfter(t *testing.T, c channel, encoder *cluster.Process, more time.Duration) {
	listed := awaitPlaylist(t, c.PlaylistURL, "240p", "a playlist", func(*m3u8.Media) bool { return true })
	awaitSegments(t, c, listed.MediaSequence+len(listed.Segments)+1)
	time.Sleep(more)
	encoder.Kill()
}

func TestStockPlayersOutlastOrdinaryTrouble(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, usualWindowSpec)
	story := func(name string, c channel, tell func(*testing.T, channel, stockPlayers)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, c, openStockPlayers(t))
		})
	}
	story("joining at the start, a short last segment and a reconnect", n.createChannel("brief", "--ladder", "240p:240:400"), func(t *testing.T, c channel, players stockPlayers) {
		encoder := playFilm(t, 0, 30, "-f", "flv", c.RTMPURL)
		awaitSegments(t, c, 1)
		players.watch(c)
		players.reach(5)
		dropAfter(t, c, encoder, 300*time.Millisecond)
		time.Sleep(4 * time.Second)
		playFilm(t, 30, 40, "-f", "flv", c.RTMPURL)
		shown := players.reach(40)["shaka"].Shown
		early := func(second int) bool { return second >= 32 && second <= 35 }
		assert.True(t, slices.ContainsFunc(shown, early), "Shaka took the leap of the dates for lost video: %v", shown)
	})
	story("an outage that is longer than the window", n.createChannel("long"), func(t *testing.T, c channel, players stockPlayers) {
		encoder := playFilm(t, 0, 30, "-f", "flv", c.RTMPURL)
		awaitSegments(t, c, 3)
		players.watch(c)
		players.reach(5)
		dropAfter(t, c, encoder, 1500*time.Millisecond)
		time.Sleep(25 * time.Second)
		playFilm(t, 30, 40, "-f", "flv", c.RTMPURL)
		players.reach(34)
	})
}

func TestPlayersCrossAWrapOfTheTimestamps(t *testing.T) {
	t.Parallel()
	spec := usualWindowSpec
	spec.Engine = engine.FFmpeg
	n := startNetwork(t, spec)
	c, players := n.createChannel("newsroom", "--ladder", "240p:240:400,72p:72:100"), openStockPlayers(t)
	own := openPlayer(t, c.WatchURL)
	const wrapsAt, muxerDelay = (1 << 33) / 90_000.0, 1.4
	playFilm(t, 0, 60, "-output_ts_offset", fmt.Sprint(wrapsAt-muxerDelay-*wrapAfter), "-f", "mpegts", c.SRTURL)
	awaitSegments(t, c, 3)
	players.watch(c)
	players.matches(`window.shakaPlayer?.configure("abr.enabled", false)`, "true") // It is to adapt only after the wrap.
	players.reach(17)
	const otherQuality = "shakaPlayer.getVariantTracks().find(({active}) => !active)"
	players.matches(otherQuality, "object")
	players.eval(fmt.Sprintf("shakaPlayer.configure({abr: {enabled: true, restrictions: {minHeight: %[1]s.height, maxHeight: %[1]s.height}}})", otherQuality))
	for name, report := range players.reach(28) {
		assert.Subset(t, report.Shown, []int{11, 12, 13, 14, 15, 16, 17}, name)
	}
	own.playsOn("after the wrap")
}

// Shaka and Chromium get one rendition, since each now and then trips over its own change of quality. See journal/bugs/viewers/stock-players-at-a-gap.md.
func TestStockPlayersCrossAGap(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, usualWindowSpec)
	ladder, single, players := n.createChannel("ladder"), n.createChannel("single", "--ladder", "240p:240:400"), openStockPlayers(t)
	playFilm(t, 0, 70, "-f", "flv", ladder.RTMPURL, "-c", "copy", "-f", "flv", single.RTMPURL)
	for name, c := range map[string]channel{"hls.js": ladder, "video.js": ladder, "shaka": single, "chromium": single} {
		awaitSegments(t, c, 3)
		players.watchWith(name, c)
	}
	players.reach(1)
	makers := slices.Concat(n.Workers, n.Referees) // A referee would make some renditions, and leave no gap in those.
	for _, w := range makers {
		w.Pause()
	}
	afterGap := 0
	for _, c := range []channel{ladder, single} {
		lost := awaitPlaylist(t, c.PlaylistURL, "240p", "a gap", func(m *m3u8.Media) bool { return m.Segments[len(m.Segments)-1].Gap })
		afterGap = max(afterGap, 2*(lost.MediaSequence+len(lost.Segments)))
	}
	for _, w := range makers {
		w.Resume()
	}
	players.reach(afterGap + 6)
}
