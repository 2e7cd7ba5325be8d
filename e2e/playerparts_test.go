package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

const (
	secondsInHand = theVideo + ".buffered.length && " + theVideo + ".buffered.end(" + theVideo + ".buffered.length - 1) - " + theVideo + ".currentTime"
	twoSmallRungs = "240p:240:400,72p:72:100"
)

var partPath = regexp.MustCompile(`^(.*)/(\w+)/(\d+)\.(\d)\.ts$`)

// A partRequest is the path of a part, taken apart.
type partRequest struct {
	folder, rendition string
	position, index   int
}

func parsePartRequest(r *http.Request) (_ partRequest, ok bool) {
	match := partPath.FindStringSubmatch(r.URL.Path)
	if match == nil {
		return partRequest{}, false
	}
	position, _ := strconv.Atoi(match[3])
	index, _ := strconv.Atoi(match[4])
	return partRequest{match[1], match[2], position, index}, true
}

func (p partRequest) path() string {
	return fmt.Sprintf("%s/%s/%d.%d.ts", p.folder, p.rendition, p.position, p.index)
}

// verifiesNext waits until what the player verifies from now on matches. Each part is its index, and a whole segment is W.
func (p *player) verifiesNext(pattern string) {
	p.t.Helper()
	p.eval(`((trail) => document.querySelector("tombola-player").on("verified", (v) => trail.push(v.index ?? "W")))(window.trail = [])`)
	p.matches(`trail.join("")`, pattern)
}

// playsParts waits for a whole segment's parts, and until the player has settled close behind them.
func (p *player) playsParts(when string) playerState {
	p.t.Helper()
	p.verifiesNext("012345")
	p.matches(fmt.Sprintf("%s.playbackRate === 1 && (%s) < 2.3", theVideo, secondsInHand), "true")
	return p.playsOn(when)
}

func TestPlayerPlaysPartsAndTakesWhatTheyLackFromTheWholeSegment(t *testing.T) {
	t.Parallel()
	spec := oneWaySpec
	spec.Engine = engine.FFmpeg
	n := startNetwork(t, spec)
	c, gateway := n.createChannel("newsroom", "--low-latency", "--check-percent=5", "--audio-rendition", "--ladder", twoSmallRungs), n.Gateways[0].URL()
	playFilm(t, 0, 75, "-f", "flv", c.RTMPURL)
	link, meddler := meddlingProxy(t, gateway, "/hls/")
	newestListed(t, gateway, 2)
	p := openPlayer(t, link+"/watch/newsroom")
	start := p.playsParts("from the start")
	skipped, replays := p.eval(secondsSkipped), p.recordReplays()

	p.choose("72p")
	p.matches(theVideo+".videoHeight", "^72$")
	p.verifiesNext("012345")

	meddler.Store(meddlingWhere(t, gateway, func(r *http.Request) http.HandlerFunc {
		if part, _ := parsePartRequest(r); part.index >= 3 {
			return *answering(http.StatusGone)
		}
		return nil
	}))
	p.verifiesNext("2W")
	meddler.Store(nil)
	end := p.playsOn("after parts that were withdrawn")
	require.Equal(t, start.Source, end.Source, "the player must not have started over")
	require.Equal(t, skipped, p.eval(secondsSkipped))
	require.Equal(t, "1", p.eval(theVideo+".buffered.length"), "the video has a hole")
	require.Empty(t, replays())

	p.choose("Sound only")
	p.shows("#notice", "^Sound only")
	p.verifiesNext("012345")
	require.Zero(t, p.await("the page", func(playerState) bool { return true }).Refused)
}

func TestPlayerTakesWholeSegmentsOnceItsPartsKeepStalling(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, oneWaySpec)
	c, gateway := n.createChannel("newsroom", "--low-latency", "--check-percent=5"), n.Gateways[0].URL()
	playFilm(t, 0, 75, "-f", "flv", c.RTMPURL)
	link, meddler := meddlingProxy(t, gateway, "/hls/")
	p := openPlayer(t, link+"/watch/newsroom")
	p.playsParts("from the start")
	const asksForWhole = `performance.getEntriesByType("resource").some((r) => /p\.m3u8\?/.test(r.name))`
	p.eval("performance.setResourceTimingBufferSize(10000)")
	stalls := 0
	for ; p.eval(asksForWhole) == "false"; stalls++ {
		require.Less(t, stalls, 4)
		meddler.Store(&reset)
		p.shows("#state", "No connection")
		meddler.Store(nil)
		p.playsOn("after a stall")
	}
	require.Greater(t, stalls, 1)
	p.verifiesNext("^WW")
}

func TestPlayerOfPartsOutlastsGatewaysAGapAndAnEncoder(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2, Engine: engine.FFmpeg, Customize: liveSpec.Customize})
	c := n.createChannel("newsroom", "--low-latency", "--check-percent=5", "--ladder", "240p:240:400")
	encoder := encode(t, c.RTMPURL, "s=160x90:r=30", withSound)
	served := n.Gateways[slices.IndexFunc(n.Gateways, func(g *cluster.Node) bool { return !strings.HasPrefix(c.PlaylistURL, g.URL()) })]
	p := openPlayer(t, served.URL()+"/watch/newsroom")
	start := p.playsParts("from the start")
	replays := p.recordReplays()

	served.Pause()
	require.NotContains(t, served.URL(), p.playsOn("without its gateway").Gateway)
	served.Resume()

	makers := slices.Concat(n.Workers, n.Referees)
	p.verifiesNext("1$")
	for _, w := range makers {
		w.Pause()
	}
	awaitPlaylist(t, c.PlaylistURL, "240p", "a gap", func(m *m3u8.Media) bool { return m.Segments[len(m.Segments)-1].Gap })
	for _, w := range makers {
		w.Resume()
	}
	p.verifiesNext("012345")
	require.Equal(t, start.Source, p.playsOn("after a gap in mid-segment").Source, "the player must not have started over")

	encoder.Kill()
	encode(t, c.RTMPURL, "s=192x108:r=25", withSound)
	p.matches(theVideo+".videoHeight", "^108$")
	p.verifiesNext("012345")
	require.Zero(t, p.playsOn("from the next encoder").Refused)
	require.Empty(t, replays())
}

func TestPlayerRewindsPrivatePartsThroughTheCacheAndGoesBackToThem(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	origin := n.Gateways[0].URL()
	cdn := startCache(t, cacheAddress(), origin, origin, origin)
	c := n.createChannel("club", "--low-latency", "--check-percent=5", "--playback-policy", "signed", "--recording", "automatic")
	encode(t, c.RTMPURL, "s=160x90:r=30", withSound)
	subscriber := n.tokenForClub()
	awaitSegments(t, subscriber.channel, 6)
	p := &player{page{t, openBrowser(t, cdn.url+"/watch/club?token="+subscriber.Token, chromedp.IgnoreCertErrors)}}
	p.eval("performance.setResourceTimingBufferSize(10000)")
	start := p.playsParts("with a token")

	n.replaceSigningKey(n.serveAPI(), func(next string) { p.eval(fmt.Sprintf("postMessage({tombolaToken: %q})", next)); p.verifiesNext("..") })
	require.Equal(t, start.Source, p.playsParts("with the next token").Source)
	require.Equal(t, "0", p.eval(`performance.getEntriesByType("resource").filter((r) => r.responseStatus === 403).length`))

	p.shows("#clock", `^\d:\d\d$`)
	p.seek(0)
	p.playsBetween(1, 2)
	p.click("#go-live")
	p.playsParts("after a rewind")
	p.pause()
	p.shows("#liveness", "behind live")
	p.click("#go-live")
	require.Zero(t, p.playsParts("after a pause").Refused)
	p.shows("#liveness", "^Live, [12] s behind")
}

func TestThePackagePlaysNoPartThatIsAlteredMovedOrReplayedInChromium(t *testing.T) {
	t.Parallel()
	testPackageWithParts(openPlatformInChromium(t))
}

func TestThePackagePlaysNoPartThatIsAlteredMovedOrReplayedInFirefox(t *testing.T) {
	t.Parallel()
	testPackageWithParts(openPlatformInFirefox(t))
}

func testPackageWithParts(p platformPage) {
	t := p.t
	n := startNetwork(t, usualWindowSpec)
	key, gateway := n.Network.Key.String(), n.Gateways[0].URL()
	for _, name := range []string{"sport", "news"} { // The first is ahead, so it has each position of the second.
		c := n.createChannel(name, "--low-latency", "--check-percent=5", "--audio-rendition", "--ladder", "240p:240:400")
		encode(t, c.RTMPURL, "s=160x90:r=30", withSound)
		awaitSegments(t, c, 1)
	}
	altering, tampering := tamperingCDN(t, gateway)
	tampering.Store(true)
	honest, flipping := proxyTo(t, gateway), proxyTo(t, altering)
	// Each cache serves whole segments as they are.
	cacheThat := func(parts http.Handler, swap func(*partRequest)) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			part, ok := parsePartRequest(r)
			if !ok {
				honest.ServeHTTP(w, r)
				return
			}
			swap(&part)
			r.URL.Path = part.path()
			parts.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	caches := map[string]string{
		"the bytes are not the ones that the worker signed": cacheThat(flipping, func(*partRequest) {}),
		"the proof is for part":                             cacheThat(honest, func(r *partRequest) { r.index ^= 1 }),
		"the proof is for position":                         cacheThat(honest, func(r *partRequest) { r.position-- }),
		"the proof has no receipt for rendition":            cacheThat(honest, func(r *partRequest) { r.rendition = "audio" }),
		"the proof is not for channel":                      cacheThat(honest, func(r *partRequest) { r.folder = "/hls/sport" }),
	}
	for _, how := range []string{"element", "lowLatencyLoader"} {
		p.watch(how, key, gateway, "news", "")
		good := p.await("parts, by the "+how, func(v viewing) bool { return v.Parts > 12 && v.Played > 3 })
		require.Empty(t, slices.Concat(good.Refusals, good.Errors))
		for reason, cache := range caches {
			p.watch(how, key, cache, "news", "")
			v := p.await(reason, func(v viewing) bool { return len(v.Refusals) > 1 })
			require.Contains(t, v.Refusals[0], reason)
			require.Zero(t, v.Parts)
			require.LessOrEqual(t, v.BufferedSeconds, 2.05*float64(v.Verified), "the browser was given more than the whole segments")
		}
	}
}

func TestStockPlayersPlayPartsDirectThroughTheCacheAndInPrivate(t *testing.T) {
	t.Parallel()
	spec := usualWindowSpec
	spec.Engine = engine.FFmpeg
	n := startNetwork(t, spec)
	origin := n.Gateways[0].URL()
	cdn := startCache(t, cacheAddress(), origin, origin, origin)
	c := n.createChannel("club", "--low-latency", "--check-percent=5", "--ladder", twoSmallRungs)
	players := openStockPlayers(t)
	playFilmAt(t, 25, 0, 90, "-f", "flv", c.RTMPURL) // Its parts differ in length, and Shaka drops those whose duration is 1 ms off.
	awaitSegments(t, c, 3)

	watch := func(folder string) {
		t.Log(folder)
		players.do(chromedp.Reload())
		players.watch(channel{PlaylistURL: folder + "/hls/club/index.ll.m3u8"})
		from := slices.Max(players.reach(1)["hls.js"].Shown) + 2
		reports := players.reach(from + 3)
		for name, report := range reports {
			require.Empty(t, report.Error, name)
			require.Subset(t, report.Shown, []int{from, from + 1, from + 2}, name)
		}
		require.Greater(t, min(reports["hls.js"].Parts, reports["shaka"].Parts), 18)
	}
	watch(origin)
	watch(cdn.url)
	n.tombola("channel", "set", "club", "--playback-policy", "signed").ok()
	watch(cdn.url + "/t/" + n.tokenForClub().Token)
}
