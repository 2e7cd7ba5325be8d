package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/proof"
)

var playerSeeds = flag.Int("player-seeds", 1, "how many seeds to give the test of the player under random trouble")

// oneWaySpec has a gateway whose page names no other address, so a player cannot go round its link.
var oneWaySpec = cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2, Customize: func(n *cluster.Node) {
	if n.Role == cluster.Gateway {
		n.Settings["window"], n.Settings["cdn_url"] = "13.5s", "http://cdn.invalid"
	}
}}

// These are the ways in which a viewer's link fails a request.
var (
	reset     http.HandlerFunc = func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	swallowed http.HandlerFunc = func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	cutShort  http.HandlerFunc = func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "1000")
		_, _ = w.Write(bytes.Repeat([]byte{0x47}, 500))
	}
)

// recordMotion returns a function that says when the picture last stood still, and how long the page was kept from the CPU after a time.
func (p *player) recordMotion() func(after time.Time) (stillAt time.Time, starved time.Duration) {
	p.eval(`(() => {
		const video = document.getElementById("video"), everyMs = 50;
		let last = {at: Date.now()};
		window.motion = {stillAt: 0, delays: []};
		setInterval(() => {
			const now = {at: Date.now(), time: video.currentTime};
			if (now.at - last.at < everyMs / 2) return; // After a late tick, the next can come before the video could move.
			if (!(now.time > last.time + 0.005)) motion.stillAt = now.at;
			if (now.at - last.at > 2 * everyMs) motion.delays.push({at: now.at, ms: now.at - last.at - everyMs});
			last = now;
		}, everyMs);
	})()`)
	return func(after time.Time) (time.Time, time.Duration) {
		var stillAt, starved int64
		_, err := fmt.Sscanf(p.eval(fmt.Sprintf("[motion.stillAt, motion.delays.filter((d) => d.at > %d).reduce((sum, d) => sum + d.ms, 0)]", after.UnixMilli())), "%d,%d", &stillAt, &starved)
		require.NoError(p.t, err)
		return time.UnixMilli(stillAt), time.Duration(starved) * time.Millisecond
	}
}

// newestListed waits for a playlist that ends with video at this position or a later one, and returns which.
func newestListed(t *testing.T, gateway string, least proof.Position) (newest proof.Position) {
	awaitPlaylist(t, gateway+"/hls/newsroom/", "240p", "new video", func(m *m3u8.Media) bool {
		newest = proof.Position(m.MediaSequence + len(m.Segments) - 1)
		return newest >= least && !m.Segments[len(m.Segments)-1].Gap
	})
	return newest
}

func TestPlayerMovesSoonAfterAnyTrouble(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*playerSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			playThroughTrouble(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func playThroughTrouble(t *testing.T, random *rand.Rand) {
	const limit = 3 * time.Second
	n := startNetwork(t, oneWaySpec)
	c, gateway := n.createChannel("newsroom"), n.Gateways[0].URL()
	encoder := encode(t, c.RTMPURL, tallPicture, withSound)
	link, meddler := meddlingProxy(t, gateway, "/hls/")
	p := openPlayer(t, link+"/watch/newsroom")
	p.playsOn("from the start")
	motion, replays := p.recordMotion(), p.recordReplays()

	failing := func(choose func(*http.Request) http.HandlerFunc) func(time.Duration) {
		return func(d time.Duration) {
			meddler.Store(meddlingWhere(t, gateway, choose))
			time.Sleep(d)
			meddler.Store(nil)
		}
	}
	all := func(how http.HandlerFunc, suffix string) func(time.Duration) {
		return failing(func(r *http.Request) http.HandlerFunc {
			if strings.HasSuffix(r.URL.Path, suffix) {
				return how
			}
			return nil
		})
	}
	var mu sync.Mutex
	dice := rand.New(rand.NewPCG(random.Uint64(), 0))
	ways := []http.HandlerFunc{reset, swallowed, cutShort, *answering(http.StatusOK), *answering(http.StatusNotFound), *answering(http.StatusBadGateway)}
	troubles := []struct {
		name    string
		lasting func(time.Duration)
	}{
		{"segments fail", all(ways[random.IntN(len(ways))], ".ts")},
		{"the link refuses", all(reset, "")},
		{"the link swallows", all(swallowed, "")},
		{"half of all requests fail", failing(func(*http.Request) http.HandlerFunc {
			mu.Lock()
			defer mu.Unlock()
			if i := dice.IntN(2 * len(ways)); i < len(ways) {
				return ways[i]
			}
			return nil
		})},
		{"the encoder is away", func(d time.Duration) {
			encoder.Kill()
			time.Sleep(d)
			last := newestListed(t, gateway, 0)
			encoder = encode(t, c.RTMPURL, tallPicture, []string{withSound, withoutSound}[random.IntN(2)])
			newestListed(t, gateway, last+1)
		}},
		{"the ledger is paused", func(d time.Duration) {
			last := newestListed(t, gateway, 0)
			n.Ledgers[0].Pause()
			time.Sleep(d)
			n.Ledgers[0].Resume()
			newestListed(t, gateway, last+1)
		}},
	}
	for _, i := range random.Perm(len(troubles)) {
		length := 3*time.Second + time.Duration(random.IntN(10_000))*time.Millisecond
		troubles[i].lasting(length)
		recovered := time.Now()
		newest := newestListed(t, gateway, 0)
		p.await("the newest segment", func(s playerState) bool { return s.Position >= newest && s.State == "Playing, verified" })
		stillAt, starved := motion(recovered)
		t.Logf("%s for %v: moving after %v, with %v lost to other work", troubles[i].name, length, max(stillAt.Sub(recovered), 0), starved)
		require.LessOrEqual(t, stillAt.Sub(recovered)-starved, limit, troubles[i].name)
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
	}
	require.Empty(t, replays())
}

// meddlingWhere fails the requests for which choose returns a way, and passes the rest on.
func meddlingWhere(t *testing.T, gateway string, choose func(*http.Request) http.HandlerFunc) *http.HandlerFunc {
	proxy := proxyTo(t, gateway)
	return new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fail := choose(r); fail != nil {
			fail(w, r)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
}

// secondsSkipped adds up the holes in what has been played, to the nearest second.
const secondsSkipped = `((played) => Math.round(Array.from({length: played.length - 1}, (_, i) => played.start(i + 1) - played.end(i)).reduce((a, b) => a + b, 0)))(` + theVideo + `.played)`

func TestADropCostsAViewerWhoIsBehindNeitherPlaceNorVideo(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, oneWaySpec)
	encode(t, n.createChannel("newsroom").RTMPURL, smallPicture, withSound)
	link, meddler := meddlingProxy(t, n.Gateways[0].URL(), "/hls/")
	paused, rewound := openPlayer(t, link+"/watch/newsroom"), openPlayer(t, link+"/watch/newsroom")
	paused.pause()
	const place = theVideo + ".currentSrc + " + theVideo + ".currentTime + " + theVideo + ".buffered.start(0)"
	before := paused.eval(place)
	rewound.matches(theVideo+".currentTime > 10", "true")
	rewound.eval(theVideo + ".currentTime -= 10")
	rewound.shows("#liveness", "behind live")

	meddler.Store(&reset)
	time.Sleep(7 * time.Second)
	meddler.Store(nil)
	back := newestListed(t, n.Gateways[0].URL(), 0)
	for _, p := range []*player{paused, rewound} {
		s := p.await("what came after the drop", func(s playerState) bool { return s.Newest > back })
		require.Equal(t, p.eval(`document.querySelector("#segments li").textContent`), fmt.Sprint(int(s.Newest)-s.Verified+1), "a segment was left out")
	}
	require.Equal(t, before, paused.eval(place))
	require.Equal(t, "0", rewound.eval(secondsSkipped))
	rewound.shows("#liveness", "behind live")
}

func TestPlayerLeavesNothingOutOfUploadsThatComeTenSecondsApart(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, usualWindowSpec)
	c := n.createChannel("newsroom")
	p := openPlayer(t, c.WatchURL)
	playFilm(t, 0, 60, "-f", "hls", "-hls_time", "10", "-method", "PUT", c.PushURL+"index.m3u8")
	p.await("the second file", func(s playerState) bool { return s.Position >= 5 })
	skipped := p.eval(secondsSkipped)
	p.await("the third file", func(s playerState) bool { return s.Position >= 11 })
	require.Equal(t, skipped, p.eval(secondsSkipped))
	p.shows("#segments", "5 6 7 8 9 10 11")
}
