package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// tap touches the middle of an element.
func (p page) tap(selector string) {
	p.t.Helper()
	var x, y float64
	_, err := fmt.Sscanf(p.eval(fmt.Sprintf(`((r) => [r.x + r.width / 2, r.y + r.height / 2])(document.querySelector(%q).getBoundingClientRect())`, selector)), "%f,%f", &x, &y)
	require.NoError(p.t, err)
	p.do(chromedp.TapXY(x, y))
}

// tappable names the controls that are on the screen, and large enough to tap.
func (p *player) tappable() string {
	return p.eval(`[...document.querySelectorAll("#controls :is(button, input, select, a)")].filter((e) => {
		const r = e.getBoundingClientRect();
		return r.width >= 44 && r.height >= 44 && e.contains(document.elementFromPoint(r.x + r.width / 2, r.y + r.height / 2));
	}).map((e) => e.id)`)
}

func TestThePlayersControlsWorkByMouseKeyAndTouch(t *testing.T) {
	t.Parallel()
	const controlsOpacity = `getComputedStyle(document.getElementById("controls")).opacity`
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	encode(t, c.RTMPURL, tallPicture, withSound)
	p := openPlayer(t, c.WatchURL+"/")
	p.playsOn("from an address that ends in a slash")

	p.click("#video")
	p.shows("#state", "Paused")
	p.do(chromedp.KeyEvent("k"))
	p.shows("#state", "Playing")
	p.click("#mute")
	p.matches(theVideo+".muted", "false")

	// The timeline begins with the video that the browser has.
	p.eval(`((timeline) => (timeline.value = -100, timeline.dispatchEvent(new Event("input"))))(document.getElementById("timeline"))`)
	p.matches(fmt.Sprintf("%[1]s.currentTime - %[1]s.buffered.start(0) < 2", theVideo), "true")
	p.shows("#state", "Playing")
	p.click("#play")
	p.shows("#liveness", `^(3[5-9]|[4-9]\d) s behind live`) // Older than any live picture is.
	p.photograph("behind")
	p.eval(`(window.said = new Set(), setInterval(() => said.add(document.getElementById("liveness").textContent), 10))`)
	p.click("#go-live")
	p.shows("#liveness", "^Live, ")
	require.NotContains(t, p.eval("[...said]"), "Not live")

	p.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateTouch), chromedp.Reload())
	p.shows("#state", "Playing")
	p.matches(controlsOpacity, "^0$")
	p.tap("#video")
	p.matches(controlsOpacity, "^1$")
	require.Equal(t, "false", p.eval(theVideo+".paused"), "the first tap only brings the controls back")
	p.tap("#play")
	p.shows("#state", "Paused")
	p.photograph("phone")
	p.tap("#full-screen")
	p.matches("document.fullscreenElement !== null", "true")
	p.photograph("phone-full-screen")
	require.Equal(t, "play,mute,timeline,quality,full-screen", p.tappable(), "each control must be on the screen, and large enough to tap")
	p.tap("#full-screen")
	p.matches("document.fullscreenElement", "null")
}

func TestPlayerShowsWhatComesOverALinkThatIsTooSlowAndGivesTrueAdvice(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	encode(t, n.createChannel("newsroom", "--ladder", "360p:360:700,240p:240:400").RTMPURL, tallPicture, withSound)
	var tenths atomic.Int64
	tenths.Store(40)
	p := openPlayer(t, n.slowLink(&tenths)+"/watch/newsroom")
	p.choose("360p")
	p.shows("#notice", "too slowly. A lower quality may help")
	p.choose("240p")
	p.shows("#notice", "too slowly, even at its lowest quality")
	p.await("three segments", func(s playerState) bool { return s.Verified >= 3 })
	p.matches(fmt.Sprintf(`((unplayed) => unplayed < 1)(2 * document.getElementById("verified").textContent - %s.currentTime)`, theVideo), "true")
}

func TestPlayerSaysThatABroadcastHasNoPicture(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("radio")
	encode(t, c.RTMPURL, smallPicture, withSound+" -vn")
	p := openPlayer(t, c.WatchURL)
	p.shows("#notice", "^This broadcast has sound, but no picture")
	p.photograph("no-picture")
}
