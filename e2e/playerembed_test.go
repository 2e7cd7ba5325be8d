package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

const framingPage = `<!doctype html><h1>A platform's page</h1>
	<iframe id="frame" width="800" height="450" allow="autoplay; fullscreen" style="border: 0; max-width: 100%"></iframe><iframe id="advert" hidden></iframe>
	<script>
		const heard = [];
		let last = {};
		addEventListener("message", ({data}) => (heard.push(data), last[data.tombolaEvent] = data.detail));
		const send = (message) => frame.contentWindow.postMessage(message, "*");
	</script>`

func TestTheEmbedTakesCommandsThroughTheCacheAndKeepsItsTokenToItself(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	proxy := proxyTo(t, n.Gateways[0].URL())
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.NotContains(t, r.Referer(), "token")
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(origin.Close)
	cdn := startCache(t, cacheAddress(), origin.URL, origin.URL, origin.URL)
	encodeClip(t, n.createChannel("club", "--playback-policy", "signed").RTMPURL)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(framingPage)) }))
	t.Cleanup(site.Close)
	p := page{t, openBrowser(t, site.URL, chromedp.IgnoreCertErrors)}
	embed := func(path string) { p.eval(fmt.Sprintf("frame.src = %q", cdn.url+"/embed/"+path)) }
	command := func(name, value string) { p.eval(fmt.Sprintf("send({tombolaCommand: %q, value: %s})", name, value)) }
	reaches := func(state string) { t.Helper(); p.matches("last.state?.state", "^"+state+"$") }
	token := n.tokenForClub().Token

	embed("club?autoplay&muted")
	reaches("notAuthorised")
	p.photograph("embed-not-authorised")
	p.eval(fmt.Sprintf("send({tombolaToken: %q})", token))
	reaches("playing")
	p.matches("[last.verified.network, last.status.liveness?.text]", "^"+n.Network.Key.String()+",Live")
	p.photograph("embed-live")

	embed("club?muted=1&autoplay=false&token=" + token)
	reaches("ready")
	p.photograph("embed-ready")
	command("play", "null")
	reaches("playing")
	p.eval(`advert.contentWindow.eval('parent.frames[0].postMessage({tombolaCommand: "pause"}, "*")')`)
	command("setQuality", `"240p"`)
	p.matches("last.status.onScreen.position > "+p.eval("last.verified.position")+" && last.status.onScreen.rendition", "240p")
	require.NotContains(t, p.eval("heard.map(({detail}) => detail.state)"), "paused", "only the page that frames it commands it")
	command("pause", "null")
	reaches("paused")

	past := n.storePastBroadcast("news", 100)
	embed(past + "?autoplay&muted&t=1:00")
	p.matches("[last.status.state, last.status.onScreen?.position]", "playing,103[01]")
	p.photograph("embed-recording")
	command("seek", "150")
	p.matches("[last.status.state, last.status.onScreen?.position]", "playing,107[56]")
	p.eval("(frame.width = 320, frame.height = 180)")
	p.photograph("embed-small")
	embed(past + "?autoplay&muted&controls=0")
	p.matches("[last.status.state, last.status.onScreen?.position]", "playing,100[01]")
	p.do(chromedp.MouseClickXY(150, 150))
	p.matches("[last.status.state, last.status.onScreen?.position]", "playing,100[23]")
	p.photograph("embed-no-controls")

	embed(past + "#key=" + proof.NewSigner().Key().String())
	reaches("wrongKey")
	embed("club#key=12")
	reaches("malformedKey")

	signature := token[strings.LastIndex(token, ".")+1:]
	require.NotContains(t, p.eval("JSON.stringify(heard)"), signature)
	require.Contains(t, cdn.logs(), "/vod/"+past)
	require.NotContains(t, cdn.logs(), signature)
}
