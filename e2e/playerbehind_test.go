package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

// These tests are about viewers who are behind the live edge, or whose link asks to be.

const secondsAhead = `((v) => v.buffered.length && v.buffered.end(v.buffered.length - 1) - v.currentTime)(` + theVideo + `)`

func (p *player) playButton() string { return p.eval(`document.getElementById("play").title`) }

func TestAViewerOfAGrowingRecordingIsToldOfItsEndAndGetsTheNextBroadcast(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	c := n.createChannel("club", "--playback-policy", "signed", "--recording", "automatic")
	encoder := encodeClip(t, c.RTMPURL)
	subscriber := n.tokenForClub()
	awaitSegments(t, subscriber.channel, 4)
	p := openPlayer(t, subscriber.WatchURL)
	id := p.rewind()
	p.open(n.Gateways[0].URL() + "/watch/" + id + "#t=3&token=" + subscriber.Token)
	buyer := openPlayer(t, n.tokenForClub("--recording", id).WatchURL+"#t=3")
	p.shows("#liveness", "^Recorded")
	buyer.shows("#liveness", "^Recorded")

	encoder.Signal(syscall.SIGINT)
	p.shows("#state", "^The broadcast has ended$")
	p.photograph("recording-link-ended")
	require.Equal(t, "Play", p.playButton())
	buyer.shows("#notice", "^This is all that has been recorded so far")
	encodeClip(t, c.RTMPURL)
	p.shows("#liveness", "^Live, ")
	buyer.shows("#state", "^Playing")
}

func TestALinkToAMomentShowsNothingElseWithoutSayingSo(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	c := n.createChannel("news", "--recording", "automatic")
	encoder := encodeClip(t, c.RTMPURL)
	awaitSegments(t, c, 5)

	n.Recorders[0].Pause()
	p, impatient := openPlayer(t, c.WatchURL+"#t=3"), openPlayer(t, c.WatchURL+"#t=3")
	waiting := p.await("a notice", func(s playerState) bool { return s.State == "Unavailable" || s.Verified > 0 })
	require.Zero(t, waiting.Verified, "live video is not what the link asks for")
	p.shows("#notice", "^The recording cannot be loaded now")
	p.photograph("moment-waits")
	impatient.click("#go-live")
	impatient.shows("#liveness", "^Live, ")
	n.Recorders[0].Resume()
	p.playsBetween(1, 2)
	impatient.shows("#liveness", "^Live, ") // It may stall for a moment. Had it been taken back to the moment, it would stay behind for good.

	p.open(c.WatchURL + "#t=9000")
	p.shows("#liveness", "^Live, ")
	p.shows("#remark", "^The moment in this link")
	p.photograph("moment-missing")
	p.matches(`document.getElementById("remark").textContent`, "^$")

	n.tombola("channel", "set", "news", "--recording", "off").ok() // This closes the recording at once.
	encoder.Signal(syscall.SIGINT)
	p.shows("#state", "^The broadcast has ended$")
	eventually(t, "the recording to close", func() bool {
		status, _ := httpGet(t, n.Gateways[0].URL()+"/vod/news/current.json")
		return status == http.StatusNotFound
	})
	p.open(c.WatchURL + "#t=3")
	p.shows("#notice", "^The moment in this link is from a broadcast that is over.* not on air")
	p.photograph("moment-over")
}

func TestPlayerStopsAtTheFirstRefusalThoughItHasAMinuteInHand(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	p := openPlayer(t, "about:blank")
	// stops wants the notice before the player has used a third of what it holds, and returns where it was.
	stops := func(p *player, notice string, takeAway func()) proof.Position {
		p.matches(secondsAhead+" > 50", "true")
		takeAway()
		taken := p.await("the page", func(playerState) bool { return true })
		p.shows("#notice", notice)
		stopped := p.await("the page", func(playerState) bool { return true })
		require.Less(p.t, stopped.Position, taken.Position+10)
		require.Equal(p.t, "0,Play", p.eval(secondsAhead)+","+p.playButton())
		return stopped.Position
	}

	t.Run("the signing key is deleted", func(t *testing.T) {
		p, id := p.in(t), n.storePastBroadcast("club", 200)
		n.tombola("channel", "set", "club", "--playback-policy", "signed").ok()
		p.open(n.tokenForClub("--recording", id).WatchURL + "#t=100")
		place := stops(p, "was revoked", func() {
			var listed struct {
				Keys []struct{ ID string } `json:"signing_keys"`
			}
			n.tombola("playback", "list-keys", "demo", "--json").into(&listed)
			n.tombola("playback", "revoke-key", "demo", listed.Keys[0].ID).ok()
		})
		p.photograph("rewound-refused")
		p.eval(fmt.Sprintf("postMessage({tombolaToken: %q})", n.tokenForClub("--recording", id).Token))
		p.playsBetween(place, place+1)
	})
	t.Run("the channel is suspended", func(t *testing.T) {
		p := p.in(t)
		p.open(n.Gateways[0].URL() + "/watch/" + n.storePastBroadcast("banned", 200))
		place := stops(p, "^This channel's video is not available now", func() { n.tombola("channel", "suspend", "banned").ok() })
		n.tombola("channel", "resume", "banned").ok()
		p.playsBetween(place, place+1)
	})
	t.Run("the recording is deleted", func(t *testing.T) {
		p, id := p.in(t), n.storePastBroadcast("regretted", 200)
		p.open(n.Gateways[0].URL() + "/watch/" + id)
		stops(p, "^There is no such recording", func() { n.tombola("recording", "delete", id).ok() })
	})
}

func TestPlayerPromisesNoBroadcastOfASuspendedChannel(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	p := openPlayer(t, c.WatchURL)
	p.shows("#state", "not on air")
	require.Equal(t, "Play", p.playButton())
	p.eval(`window.edges = [], addEventListener("tombola-adbreak", ({detail}) => edges.push(detail.edge), true)`)

	encode(t, c.RTMPURL, smallPicture, withSound)
	p.shows("#state", "^Playing")
	p.matches(theVideo+".played.length > 0", "true")
	p.do(chromedp.KeyEvent("M"), chromedp.KeyEvent("K"))
	p.shows("#state", "^Paused")
	require.Equal(t, "false", p.eval(theVideo+".muted"))
	p.do(chromedp.KeyEvent("K"))

	n.serveAPI().call(201, `POST /v1/channels/newsroom/ad-breaks {"seconds": 600}`)
	p.matches("edges.join()", "^start$")
	notices := p.recordNotices()
	n.tombola("channel", "suspend", "newsroom").ok()
	p.shows("#notice", `^This channel's video is not available now\.$`)
	require.NotContains(t, notices(), "has ended")
	p.matches(theVideo+".buffered.length + ' ' + edges", "^0 start,end$")
	p.photograph("suspended")
	n.tombola("channel", "resume", "newsroom").ok()
	p.shows("#notice", "^The broadcast has ended")
}

// overlapping names the pairs of the player's visible labels, notices and controls that cover each other, and any that leaves the frame.
const overlapping = `((inner) => {
	const boxes = [...inner.querySelectorAll("#state, #liveness, #go-live, #notice, #remark, #controls > :not(#track), #timeline")]
		.filter((e) => e.checkVisibility({opacityProperty: true, visibilityProperty: true}))
		.map((e) => {
			const text = inner.createRange();
			text.selectNodeContents(e);
			const r = (e.tagName === "P" ? text : e).getBoundingClientRect();
			const margin = e.id === "timeline" ? (r.height - 20) / 2 : 0; // The rest only takes taps.
			return {id: e.id, left: r.left, right: r.right, top: r.top + margin, bottom: r.bottom - margin};
		});
	const {innerWidth, innerHeight} = inner.defaultView;
	return boxes.flatMap((a, i) => [
		...(a.left < 0 || a.top < 0 || a.right > innerWidth || a.bottom > innerHeight ? [a.id + " leaves the frame"] : []),
		...boxes.slice(i + 1).filter((b) => a.left < b.right - 1 && b.left < a.right - 1 && a.top < b.bottom - 1 && b.top < a.bottom - 1).map((b) => a.id + " and " + b.id),
	]);
})(frame.contentDocument)`

func TestTheEmbedFitsASmallFrameAndOffersOnlyWhatTheFrameAllows(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	c := n.createChannel("news", "--recording", "automatic")
	encoder := encodeClip(t, c.RTMPURL)
	awaitSegments(t, c, 5)
	// The page and the frame share an origin, so that the test can look into the frame.
	site := http.NewServeMux()
	site.Handle("/", proxyTo(t, n.Gateways[0].URL()))
	site.HandleFunc("/site", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(framingPage)) })
	server := httptest.NewServer(site)
	t.Cleanup(server.Close)
	p := page{t, openBrowser(t, server.URL+"/site")}
	fits := func(state string) {
		t.Helper()
		p.matches("last.status?.state", "^"+state+"$")
		for _, size := range [][2]int{{280, 158}, {320, 180}, {640, 200}, {400, 225}, {480, 270}} {
			p.eval(fmt.Sprintf("(frame.width = %d, frame.height = %d)", size[0], size[1]))
			p.matches("frame.contentWindow.innerWidth", fmt.Sprintf("^%d$", size[0]))
			p.photograph(fmt.Sprintf("small-%s-%d", state, size[0]))
			require.Empty(t, p.eval(overlapping), "%s, at %v", state, size)
		}
	}
	const offersFullScreen = `frame.contentDocument.getElementById("full-screen").checkVisibility()`

	p.eval(`frame.src = "/embed/news?autoplay&muted&t=1"`)
	p.matches("last.status?.behind && last.status.liveness?.text", "^Recorded")
	p.eval(`frame.contentDocument.getElementById("play").focus({focusVisible: true})`) // The controls then stay.
	fits("playing")
	require.Equal(t, "true", p.eval(offersFullScreen))
	p.eval(`send({tombolaCommand: "pause"})`)
	fits("paused")
	p.eval(`send({tombolaCommand: "goLive"})`)
	encoder.Signal(syscall.SIGINT)
	fits("ended")

	p.eval(`(last = {}, frame.allow = "fullscreen 'none'", frame.src = "/embed/nobody")`)
	fits("noChannel")
	require.Equal(t, "false", p.eval(offersFullScreen))
}
