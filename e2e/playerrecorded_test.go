package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const thePlayer = `document.querySelector("tombola-player")`

func (p *player) in(t *testing.T) *player { return &player{page{t, p.tab}} }

func (p *player) open(address string) {
	p.t.Helper()
	p.do(chromedp.Navigate("about:blank"), chromedp.Navigate(address))
}

// rewind goes to the start of a live channel's recording, and returns its ID.
func (p *player) rewind() string {
	p.t.Helper()
	p.shows("#liveness", "^Live, ")
	p.matches(thePlayer+".status.seekable?.recording", `\.`)
	p.seek(0)
	p.shows("#liveness", "^Recorded")
	return p.eval(thePlayer + ".status.seekable.recording")
}

func TestARewoundViewerIsNotStrandedInTheRecording(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	p := openPlayer(t, "about:blank")
	t.Run("the broadcast ends", func(t *testing.T) {
		p, c := p.in(t), n.createChannel("ends", "--recording", "automatic")
		encoder := encodeClip(t, c.RTMPURL)
		awaitSegments(t, c, 4)
		p.open(c.WatchURL)
		p.rewind()
		notices := p.recordNotices()
		encoder.Signal(syscall.SIGINT)
		p.shows("#state", "has ended$")
		require.NotContains(t, notices(), "recording has ended")
		encodeClip(t, c.RTMPURL)
		p.shows("#liveness", "^Live, ")
	})
	for name, order := range map[string]func(channel, id string) []string{
		"off":     func(channel, _ string) []string { return []string{"channel", "set", channel, "--recording", "off"} },
		"deleted": func(_, id string) []string { return []string{"recording", "delete", id} },
	} {
		t.Run("the recording is "+name, func(t *testing.T) {
			p, c := p.in(t), n.createChannel(name, "--recording", "automatic")
			encodeClip(t, c.RTMPURL)
			awaitSegments(t, c, 4)
			p.open(c.WatchURL)
			n.tombola(order(name, p.rewind())...).ok()
			p.shows("#liveness", "^Live, ")
		})
	}
}

func TestALinkKeepsItsMomentAndItsTokenAndLeadsBackToLive(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	encodeClip(t, n.createChannel("club", "--playback-policy", "signed", "--recording", "automatic").RTMPURL)
	subscriber := n.tokenForClub()
	awaitSegments(t, subscriber.channel, 6)
	watch, token := n.Gateways[0].URL()+"/watch/", "#token="+subscriber.Token
	p := openPlayer(t, watch+"club"+token)
	id := p.rewind()

	t.Run("a copied moment says that it has no token", func(t *testing.T) {
		require.Contains(t, p.in(t).eval(`document.getElementById("moment").textContent`), "without your token")
	})
	t.Run("pinning the key", func(t *testing.T) {
		p := p.in(t)
		p.open(watch + id + token + "&t=5")
		p.playsBetween(2, 1000)
		p.click("#pin")
		eventually(t, "the reload", func() bool {
			pinned, _ := chromedp.Run(p.tab, chromedp.Evaluate[bool](`document.getElementById("network-note").textContent.startsWith("Pinned")`))
			return pinned
		})
		require.Equal(t, token+"&t=5&key="+n.Network.Key.String(), p.eval("location.hash"))
		p.playsBetween(2, 1000)
	})
	t.Run("back to live", func(t *testing.T) {
		p := p.in(t)
		p.open(watch + id + token + "&t=1")
		p.shows("#liveness", "^Recorded")
		p.click("#go-live")
		p.shows("#liveness", "^Live, ")
		require.Equal(t, "true", p.eval(`document.getElementById("kind").hidden`))
	})
	t.Run("back to live before the channel is known to be on air", func(t *testing.T) {
		p := p.in(t)
		p.open(watch + id + token + "&t=1")
		p.matches(thePlayer+".status?.seekable?.recording", `\.`)
		p.eval(thePlayer + ".goLive()")
		p.shows("#liveness", "^Live, ")
	})
	t.Run("a moment on the channel's link", func(t *testing.T) {
		p := p.in(t)
		p.open(watch + "club" + token + "&t=3")
		p.playsBetween(1, 2)
	})
	t.Run("no token and a bad one", func(t *testing.T) {
		p := p.in(t)
		for fragment, words := range map[string]string{"": "has no token", token + "x": "was revoked"} {
			p.open(watch + "club" + fragment)
			p.shows("#state", "^Not authorised$")
			require.Contains(t, p.eval(`document.getElementById("notice").textContent`), words)
		}
	})
}

// failingCache answers 500 for the paths that match a pattern, and counts those answers. It hides the gateways behind it.
func failingCache(t *testing.T, gateway string) (base string, pattern *atomic.Pointer[regexp.Regexp], failures *atomic.Int32) {
	proxy, pattern, failures := proxyTo(t, gateway), new(atomic.Pointer[regexp.Regexp]), new(atomic.Int32)
	proxy.ModifyResponse = func(r *http.Response) error {
		data, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(data, []byte("data-gateways"), []byte("data-withheld"))))
		return err
	}
	cache := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if failing := pattern.Load(); failing != nil && failing.MatchString(r.URL.Path) {
			failures.Add(1)
			http.Error(w, "<html>Sorry", http.StatusInternalServerError)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(cache.Close)
	return cache.URL, pattern, failures
}

func TestPlayerKeepsItsPlaceInARecordingThatFailsToLoad(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	id := n.storePastBroadcast("news", 40)
	cache, failing, failures := failingCache(t, n.Gateways[0].URL())
	p := openPlayer(t, "about:blank")

	t.Run("every segment fails", func(t *testing.T) {
		p := p.in(t)
		failing.Store(regexp.MustCompile(`\.ts$`))
		p.open(cache + "/watch/" + id + "#t=70")
		failed := p.await("many tries", func(s playerState) bool { return failures.Load() >= 15 && s.State != "Loading" })
		require.Equal(t, []any{"Unavailable", 0}, []any{failed.State, failed.Gaps})
		failing.Store(nil)
		p.shows("#state", "^Playing")
		require.Equal(t, "1035", p.eval(`document.querySelector("#segments .verified").textContent`))
	})
	t.Run("some fail for good", func(t *testing.T) {
		p := p.in(t)
		failing.Store(regexp.MustCompile(`/(35|36|37)\.ts$`))
		p.open(cache + "/watch/" + id + "#t=68")
		p.shows("#state", "^The recording has ended$")
		require.Equal(t, "1034,1038,1039", p.eval(`[...document.querySelectorAll("#segments li")].map((tile) => tile.textContent)`))
	})
	t.Run("the last two are damaged in the store", func(t *testing.T) {
		p, proxy := p.in(t), proxyTo(t, n.Gateways[0].URL())
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if regexp.MustCompile(`/3[89]\.ts$`).MatchString(r.URL.Path) {
				http.Error(w, recording.ErrDamaged.Error(), http.StatusInternalServerError)
				return
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(gateway.Close)
		cache, _, _ := failingCache(t, gateway.URL)
		p.open(cache + "/watch/" + id + "#t=74")
		p.shows("#state", "^The recording has ended$")
		require.Equal(t, "1037", p.eval(`[...document.querySelectorAll("#segments li")].map((tile) => tile.textContent)`))
	})
	t.Run("its channel is suspended", func(t *testing.T) {
		p := p.in(t)
		n.tombola("channel", "suspend", "news").ok()
		p.open(cache + "/watch/" + id + "#t=20")
		require.Equal(t, "Unavailable", p.await("a cause", func(s playerState) bool { return s.State != "Loading" }).State)
		n.tombola("channel", "resume", "news").ok()
		p.playsBetween(1010, 1012)
	})
}

func TestThePlayerOfARecordingSuitsPhonesSmallFramesAndKeys(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	id, gateway := n.storePastBroadcast("news", 2000), n.Gateways[0].URL()
	p := openPlayer(t, gateway+"/watch/"+id)
	const place = thePlayer + ".status.seekable.at"

	t.Run("keys work after a quality is chosen", func(t *testing.T) {
		p := p.in(t)
		p.pause()
		p.eval(`document.getElementById("quality").focus()`)
		p.do(chromedp.KeyEvent("m"), chromedp.KeyEvent(kb.ArrowRight))
		require.Equal(t, "false,", p.eval(`[`+theVideo+`.muted, document.getElementById("quality").value]`))
	})
	t.Run("a seek before anything has loaded", func(t *testing.T) {
		p := p.in(t)
		p.eval(`(` + thePlayer + `.setAttribute("start", "100"), ` + thePlayer + `.seek(2000))`)
		require.GreaterOrEqual(t, p.playsBetween(1050, 3000).Position, proof.Position(2000))
	})
	t.Run("a tap presses no control that has faded", func(t *testing.T) {
		p := p.in(t)
		p.do(onAPhone)
		p.open(gateway + "/watch/" + id)
		p.shows("#state", "^Playing")
		for _, control := range []string{"#timeline", "#play", "#mute"} {
			const opacity = `getComputedStyle(document.getElementById("controls")).opacity`
			p.matches(opacity, "^0$")
			p.tap(control)
			p.matches(opacity, "^1$")
			p.matches(opacity+` + `+theVideo+`.paused`, "^0|true")
			require.Equal(t, "false,true,true", p.eval(fmt.Sprintf("[%[1]s.paused, %[1]s.muted, %s < 1000]", theVideo, place)), control)
		}
	})
	t.Run("a phone shows the length", func(t *testing.T) {
		p := p.in(t)
		p.eval(thePlayer + ".pause()")
		p.photograph("phone-length")
		require.Contains(t, p.eval(`getComputedStyle(document.getElementById("clock"), "::after").content`), "1:06:40")
		require.Equal(t, "true", p.eval(`((e) => e.scrollWidth <= e.clientWidth && e.scrollHeight <= e.clientHeight)(document.getElementById("clock"))`))
	})
	t.Run("a frame with no controls names none", func(t *testing.T) {
		p := p.in(t)
		p.open(gateway + "/embed/" + id + "?controls=0")
		p.matches(thePlayer+".status.state", "^ready$")
		require.NotContains(t, p.eval(`document.getElementById("notice").textContent`), "Press play")
	})
	t.Run("a refusal does not cover a small frame's notice", func(t *testing.T) {
		p := p.in(t)
		p.do(chromedp.EmulateViewport(343, 193))
		p.open(gateway + "/embed/" + id + "#key=" + proof.NewSigner().Key().String())
		p.shows("#notice", "^The key in this link")
		require.Equal(t, "false", p.eval(`document.getElementById("alert").checkVisibility()`))
	})
}

func TestThePlayerCountsSecondsAsThePlaylistDoes(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	id := n.storePastBroadcast("news", 12, 0, 1, 2, 3)
	p := openPlayer(t, n.Gateways[0].URL()+"/watch/"+id+"#t=12")
	p.shows("#state", "^The recording has ended$")
	require.Equal(t, "1010,1011", p.eval(`[...document.querySelectorAll("#segments li")].map((tile) => tile.textContent)`))
	require.Equal(t, "16,16", p.eval(`(({at, end}) => [Math.round(at), end])(`+thePlayer+`.status.seekable)`))
}

func TestThePlayerLeavesOutTheGapsThatCloseARecording(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	id := n.storePastBroadcast("news", 12, 0, 9, 10, 11)
	p := openPlayer(t, n.Gateways[0].URL()+"/watch/"+id+"#t=12")
	p.shows("#state", "^The recording has ended$")
	require.Equal(t, "16,16", p.eval(`(({at, end}) => [Math.round(at), end])(`+thePlayer+`.status.seekable)`))
}
