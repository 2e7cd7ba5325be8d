package e2e

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/proof"
)

func TestPlayerDoesNotGuessWhyNothingPlays(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2, Customize: func(n *cluster.Node) {
		if n.Role == cluster.Gateway {
			n.Settings["cdn_url"] = "http://cdn.invalid" // So the page names no gateway to turn to.
		}
	}})
	encode(t, n.createChannel("newsroom").RTMPURL, smallPicture, withSound)
	gateway := n.Gateways[0].URL()

	base, meddler := meddlingProxy(t, gateway, "/hls/")
	meddler.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })))
	mute := openPlayer(t, base+"/watch/newsroom")
	notices := mute.recordNotices()

	p := openPlayer(t, gateway+"/watch/newsroom%2Fx")
	p.shows("#notice", "^There is no channel of this name")
	p.do(chromedp.Navigate(gateway + "/watch/newsroom#key=" + proof.NewSigner().Key().String()))
	p.shows("#notice", "^The key in this link")
	p.shows("#network-note", `^Pinned by your link\.$`)

	p.do(chromedp.Navigate("about:blank"), chromedp.Navigate(gateway+"/watch/newsroom"))
	p.eval(`((now) => (Date.now = () => now() + skew, window.skew = -20_000))(Date.now)`)
	p.shows("#time-note", `^It is dated \d+ s from now, so its signer's clock or yours is wrong`)
	p.shows("#network-note", "It certifies the broadcaster")
	p.click("#full-screen")
	p.eval(`(document.activeElement.blur(), document.querySelector(".status").style.cssText = "pointer-events: none; transition: none")`)
	const opacity = `getComputedStyle(document.querySelector(".status")).opacity`
	p.matches(opacity, "^0$")
	p.eval("skew = 60_000")
	p.matches(`document.getElementById("state").textContent + document.getElementById("liveness").textContent + `+opacity, "^Playing, verifiedNot live: .* ago1$")

	mute.shows("#notice", "^No gateway answers")
	require.NotContains(t, notices(), "no video yet")
	n.Gateways[0].Kill()
	p.shows("#notice", "^No gateway answers")
	p.matches(`document.getElementById("time-note").textContent`, "^Nothing has played since")
}

func TestPlayerKeepsToAPauseThatIsTheViewersOwn(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom", "--ladder", "360p:360:700,240p:240:400")
	watchURL, drain := n.watchEmptying(c)
	encoder := encode(t, c.RTMPURL, tallPicture, withSound)
	p, scrolled := openPlayer(t, watchURL), openPlayer(t, watchURL)
	p.choose("360p")
	p.shows("#subject", "360p")
	p.pause()

	scrolled.do(chromedp.EmulateViewport(360, 400))
	scrolled.matches(theVideo+".played.length > 0", "true")
	scrolled.eval(`document.getElementById("hash").scrollIntoView()`)
	scrolled.matches(theVideo+".getBoundingClientRect().bottom < 0", "true")
	away := scrolled.await("the page", func(playerState) bool { return true })
	scrolled.await("playback out of sight", func(s playerState) bool { return s.Position > away.Newest+1 })

	encoder.Signal(syscall.SIGSTOP)
	drain()
	notices := p.recordNotices()
	scrolled.shows("#state", "Waiting for video")
	encoder.Signal(syscall.SIGCONT)
	last := scrolled.await("the page", func(playerState) bool { return true })
	scrolled.await("more of the broadcast", func(s playerState) bool { return s.Position > last.Newest+2 })
	p.shows("#state", "Paused")
	require.NotContains(t, notices(), "new broadcast")

	p.click("#go-live")
	p.shows("#subject", "360p")
	p.pause()
	p.shows("#liveness", `^[1-9]\d s behind live`)
	p.choose("240p")
	p.shows("#subject", "240p")
	require.Equal(t, "true", p.eval(theVideo+".paused"))
}

func TestPlayerSaysThatARunOfGapsIsLostVideo(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, c.WatchURL)
	p.shows("#state", "Playing")
	for _, w := range n.Workers {
		w.Pause()
	}
	p.shows("#notice", "^The broadcast is losing video")
	notices := p.recordNotices()
	first := p.await("the page", func(playerState) bool { return true })
	p.await("more gaps", func(s playerState) bool { return s.Gaps > first.Gaps+4 })
	require.Empty(t, p.eval(`[...notices].filter((notice) => !notice.includes("losing video")).map((notice) => "<" + notice + ">")`), notices())
}

func TestPlayerSaysThatABroadcastHasEndedThoughItEndsInAGap(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	encoder := encode(t, n.createChannel("newsroom").RTMPURL, smallPicture, withSound)
	p := openPlayer(t, n.Gateways[0].URL()+"/watch/newsroom")
	p.shows("#state", "Playing")
	for _, w := range n.Workers {
		w.Pause()
	}
	p.shows("#notice", "^The broadcast is losing video")
	encoder.Signal(syscall.SIGINT)
	p.shows("#notice", "^The broadcast has ended")
}

func TestPlayerShowsTheProofOfWhatItPlaysThoughTheNextBroadcastHasBegun(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	c := n.createChannel("newsroom")
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, c.WatchURL)
	p.pause()
	paused := p.await("the page", func(playerState) bool { return true })
	p.await("more in hand", func(s playerState) bool { return s.Newest > paused.Position+4 })
	encoder.Signal(syscall.SIGINT)
	p.shows("#liveness", "^No longer live")
	encode(t, c.RTMPURL, smallPicture, withSound)
	p.shows("#notice", "^A new broadcast has begun")
	p.eval(`(window.subjects = new Set(), new MutationObserver(() => subjects.add(document.getElementById("subject").textContent))
		.observe(document.getElementById("subject"), {childList: true}))`)
	p.eval(theVideo + ".play()")
	p.matches(`[...subjects].join()`, fmt.Sprintf(`segment (%d|%d|%d),`, paused.Position+2, paused.Position+3, paused.Position+4))
}

func TestPlayerSaysThatGapsAreLostVideoThoughItsPlaylistWasEmpty(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	watchURL, drain := n.watchEmptying(c)
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, watchURL)
	p.shows("#state", "Playing")
	encoder.Kill()
	drain()
	p.shows("#notice", "^The broadcast's next seconds are late")
	for _, w := range n.Workers {
		w.Pause()
	}
	first := p.await("the page", func(playerState) bool { return true })
	encode(t, c.RTMPURL, smallPicture, withSound)
	p.await("gaps", func(s playerState) bool { return s.Gaps > first.Gaps+1 })
	p.shows("#notice", "^The broadcast is losing video")
}
