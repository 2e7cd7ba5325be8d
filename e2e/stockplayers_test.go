package e2e

import (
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
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// usualWindowSpec has the window that gateways have by default.
var usualWindowSpec = cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2, Customize: func(n *cluster.Node) {
	if n.Role == cluster.Gateway {
		n.Settings["window"] = "13.5s"
	}
}}

// stockPlayers is a page with hls.js, Shaka Player, video.js and Chromium's own player.
type stockPlayers struct{ page }

// A stockReport has the seconds of the film that a player has shown, in order, and its first fatal error.
type stockReport struct {
	Shown []int
	Error string
}

func openStockPlayers(t *testing.T) stockPlayers {
	require.DirExists(t, "../web/node_modules/shaka-player", "this test needs `npm ci` in web/")
	mux := http.NewServeMux()
	mux.Handle("/npm/", http.StripPrefix("/npm/", http.FileServer(http.Dir("../web/node_modules"))))
	mux.Handle("/", http.FileServer(http.Dir("testdata")))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return stockPlayers{page{t, openBrowser(t, server.URL+"/stock.html")}}
}

func (s stockPlayers) watch(c channel) { s.eval(fmt.Sprintf("watch(%q)", c.PlaylistURL)) }

// reach waits until all have shown a second of the film, or a later one.
func (s stockPlayers) reach(second int) (reports map[string]stockReport) {
	s.t.Helper()
	defer func() { s.t.Logf("waiting for second %d: %+v", second, reports) }()
	eventually(s.t, fmt.Sprint("all players to show second ", second), func() bool {
		var err error
		reports, err = chromedp.Run(s.tab, chromedp.Evaluate[map[string]stockReport]("reports"))
		require.NoError(s.t, err)
		reached := true
		for _, r := range reports {
			reached = reached && len(r.Shown) > 0 && slices.Max(r.Shown) >= second
		}
		return reached
	})
	return reports
}

// showAll also requires that none has failed, or left out more than a segment between the two seconds.
func (s stockPlayers) showAll(from, to int) {
	s.t.Helper()
	for name, r := range s.reach(to) {
		assert.Empty(s.t, r.Error, name)
		last := from
		for _, second := range r.Shown {
			assert.LessOrEqual(s.t, second-last, 3, "%s skipped video: it showed %v", name, r.Shown)
			last = max(last, second)
		}
	}
}

// playFilm sends a part of a film whose brightness tells its second, in real time.
func playFilm(t *testing.T, from int, seconds float64, output ...string) *cluster.Process {
	film := samples.Encode(t, "film.flv", fmt.Sprintf("-f lavfi -i nullsrc=s=160x90:r=30,geq=lum=20+3*(%d+floor(T)):cb=128:cr=128 %s -t %f -c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 0 -pix_fmt yuv420p", from, withSound, seconds))
	return background(t, exec.Command("ffmpeg", append([]string{"-v", "error", "-nostdin", "-re", "-i", film, "-c", "copy"}, output...)...))
}

func awaitSegments(t *testing.T, c channel, count int) {
	t.Helper()
	awaitPlaylist(t, c.PlaylistURL, "240p", fmt.Sprint(count, " segments"), func(m *m3u8.Media) bool { return m.MediaSequence+len(m.Segments) >= count })
}

// dropAfter kills an encoder so long after a segment has been listed. It leaves a short segment, and an open playlist.
func dropAfter(t *testing.T, c channel, encoder *cluster.Process, segments int, more time.Duration) {
	awaitSegments(t, c, segments)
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
	story("joining at the start, a short last segment and a reconnect", n.createChannel("brief"), func(t *testing.T, c channel, players stockPlayers) {
		encoder := playFilm(t, 0, 30, "-f", "flv", c.RTMPURL)
		awaitSegments(t, c, 1)
		players.watch(c)
		dropAfter(t, c, encoder, 6, 300*time.Millisecond)
		time.Sleep(4 * time.Second)
		playFilm(t, 30, 40, "-f", "flv", c.RTMPURL)
		players.showAll(30, 40)
	})
	story("an outage that is longer than the window", n.createChannel("long"), func(t *testing.T, c channel, players stockPlayers) {
		encoder := playFilm(t, 0, 30, "-f", "flv", c.RTMPURL)
		awaitSegments(t, c, 3)
		players.watch(c)
		dropAfter(t, c, encoder, 4, 1500*time.Millisecond)
		time.Sleep(25 * time.Second)
		playFilm(t, 30, 40, "-f", "flv", c.RTMPURL)
		players.showAll(30, 34)
	})
	story("timestamps that wrap", n.createChannel("wrap", "--ladder", "240p:240:400"), func(_ *testing.T, c channel, players stockPlayers) {
		players.watchAWrap(c)
		players.showAll(4, 20)
	})
}

// watchAWrap begins a broadcast whose timestamps wrap in its twelfth second.
func (s stockPlayers) watchAWrap(c channel) {
	const wrapsAt = (1 << 33) / 90_000
	playFilm(s.t, 0, 60, "-output_ts_offset", fmt.Sprint(wrapsAt-10), "-f", "mpegts", c.SRTURL)
	awaitSegments(s.t, c, 3)
	s.watch(c)
}

func TestShakaChangesQualityAfterTimestampsHaveWrapped(t *testing.T) {
	t.Parallel()
	const symptom = "Shaka has stopped"
	if knownbug.Fails(t, symptom) {
		return
	}
	n := startNetwork(t, usualWindowSpec)
	c, players := n.createChannel("wrap"), openStockPlayers(t)
	players.watchAWrap(c)
	awaitSegments(t, c, 8)
	players.eval("switchShaka()")
	players.matches(`Math.max(...reports["hls.js"].shown) >= 26`, "true")
	require.Equal(t, "true", players.eval(`Math.max(...reports.shaka.shown) >= 22`), symptom)
}

func TestStockPlayersCrossAGap(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, usualWindowSpec)
	c, players := n.createChannel("newsroom"), openStockPlayers(t)
	playFilm(t, 0, 70, "-f", "flv", c.RTMPURL)
	awaitSegments(t, c, 3)
	players.watch(c)
	players.reach(1)
	for _, w := range n.Workers {
		w.Pause()
	}
	lost := awaitPlaylist(t, c.PlaylistURL, "240p", "a gap", func(m *m3u8.Media) bool { return m.Segments[len(m.Segments)-1].Gap })
	for _, w := range n.Workers {
		w.Resume()
	}
	players.reach(2*(lost.MediaSequence+len(lost.Segments)) + 6)
}
