package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
)

const (
	theVideo     = `document.getElementById("video")`
	proofIsGreen = `getComputedStyle(document.querySelector("#chain li"), "::before").content.includes("✓")`
)

func TestPlayerFollowsChangesOfTracksAndKeepsItsQuality(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	c := n.createChannel("newsroom")
	// Each broadcast is two segments long, and is sent at once.
	broadcast := func(audio string) {
		flv, err := os.ReadFile(samples.Encode(t, "source.flv", "-f lavfi -i testsrc2=s=160x90:r=15 "+audio+" -t 4 -c:v libx264 -preset veryfast -g 30 -bf 0 -pix_fmt yuv420p"))
		require.NoError(t, err)
		samples.SendFLV(t, c.RTMPURL, flv, false)
	}
	const withAudio, heard = "-f lavfi -i sine -c:a aac", theVideo + ".webkitAudioDecodedByteCount > 0"
	broadcast(withAudio)
	broadcast("")

	p := openPlayer(t, c.WatchURL)
	p.replay("360p")
	p.shows("#subject", "segment 3, 360p")
	p.matches(theVideo+".ended", "true")
	p.shows("#notice", "^The broadcast has ended")
	p.await("the proof to be put away", func(playerState) bool { return !p.evaluate(proofIsGreen) })

	p.eval("(" + theVideo + ".pause(), " + theVideo + ".currentTime -= 1)") // Without the pause, autoplay may start it again.
	p.shows("#state", "Paused")
	broadcast(withAudio)
	p.shows("#notice", "A new broadcast has begun")
	p.click("#go-live")
	p.shows("#subject", "segment [45], 360p")
	p.matches(heard, "true")

	p.do(chromedp.Reload())
	p.shows("#subject", `segment \d, 360p`)
}

func TestPlayerSaysWhyNothingPlaysAndGoesBackToLive(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	name := "a-channel-with-a-name-that-is-too-long-for-a-phone"
	p := openPlayer(t, n.Gateways[0].URL())
	p.do(chromedp.EmulateViewport(360, 740), chromedp.SendKeys(chromedp.CSS("input"), name+"\r"), chromedp.WaitVisible(chromedp.CSS("video")))
	p.shows("#notice", "^There is no channel of this name")
	const frame = "JSON.stringify(" + theVideo + ".getBoundingClientRect())"
	placed := p.eval(frame)
	c := n.createChannel(name)
	p.shows("#notice", "^This channel is not on air")

	n.broadcastClip(c)
	p.shows("#state", "Playing")
	p.shows("#notice", "^$")
	p.matches(proofIsGreen, "true")
	p.eval(theVideo + ".pause()")
	p.shows("#state", "Paused")
	pausedAt := p.eval(theVideo + ".currentTime")

	wrong := openPlayer(t, c.WatchURL+"#key="+proof.NewSigner().Key().String())
	wrong.shows("#notice", "^The key in this link is not that of the network")
	empty := openPlayer(t, emptyPlaylists(t, n.Gateways[0].URL())+"/watch/"+name)
	empty.shows("#notice", "^The broadcast has no video yet")

	p.shows("#liveness", `^\d+ s behind live$`)
	require.Equal(t, placed, p.eval(frame), "the video must not move")
	require.Equal(t, "360", p.eval("document.documentElement.scrollWidth"))
	p.do(chromedp.EmulateViewport(740, 360))
	p.matches(`document.getElementById("go-live").getBoundingClientRect().bottom <= innerHeight`, "true")
	p.do(chromedp.SendKeys(chromedp.CSS("#go-live"), "\r"))
	p.matches(fmt.Sprintf("Array.from({length: %[1]s.played.length}).some((_, i) => %[1]s.played.start(i) > %[2]s + 3)", theVideo, pausedAt), "true")
	p.shows("#state", "Playing")
	p.matches(`document.getElementById("go-live").hidden`, "true")

	stopped := wrong.await("the page", func(playerState) bool { return true })
	require.Equal(t, []int{1, 0, 0}, []int{stopped.Refused, stopped.Verified, stopped.Frames}, "a wrong key must stop at its first proof")

	n.Gateways[0].Kill()
	p.shows("#notice", "^No gateway answers")
	require.False(t, p.evaluate(proofIsGreen))
}

// emptyPlaylists passes a gateway's answers on, but for renditions' playlists, which it gives as they are when all segments have aged out.
func emptyPlaylists(t *testing.T, gateway string) string {
	proxy := proxyTo(t, gateway)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "p.ll.m3u8") {
			fmt.Fprint(w, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:7\n")
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}
