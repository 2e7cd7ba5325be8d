package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
)

// smallLiveSpec has the shortest window, so that a playlist soon drains.
var smallLiveSpec = cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2, Customize: func(n *cluster.Node) {
	if n.Role == cluster.Gateway {
		n.Settings["window"] = "8s"
	}
}}

const withSound, withoutSound = "-f lavfi -i sine -c:a aac", ""

// encode sends a small picture by RTMP in real time, until it is killed.
func encode(t *testing.T, url, picture, sound string) *cluster.Process {
	source := samples.Encode(t, "source.flv", "-f lavfi -i testsrc2="+picture+" "+sound+" -t 4 -c:v libx264 -preset veryfast -force_key_frames expr:gte(t,n_forced*2) -bf 0 -pix_fmt yuv420p")
	return background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", source, "-c", "copy", "-f", "flv", url))
}

// Only a tall picture has several renditions, between which Auto switches.
const smallPicture, tallPicture = "s=160x90:r=15", "s=640x720:r=10"

// recordNotices returns a function that gives every notice that the page has shown since.
func (p *player) recordNotices() func() string {
	p.eval(`(window.notices = new Set(), new MutationObserver(() => notices.add(document.getElementById("notice").textContent))
		.observe(document.getElementById("notice"), {childList: true}))`)
	return func() string { return p.eval(`[...notices].join("\n")`) }
}

// pause waits for the picture to move, since the page says "Playing" a moment before the browser begins, and only then can it be paused.
func (p *player) pause() {
	p.t.Helper()
	p.shows("#state", "Playing")
	p.matches(fmt.Sprintf("!%[1]s.paused && %[1]s.played.length > 0", theVideo), "true")
	p.eval(theVideo + ".pause()")
	p.shows("#state", "Paused")
}

func (p *player) choose(quality string) {
	p.t.Helper()
	p.matches(fmt.Sprintf(`((menu, option = [...menu.options].find((o) => o.text === %q)) =>
		option && (option.selected = true, menu.dispatchEvent(new Event("change"))))(document.getElementById("quality"))`, quality), "true")
}

func TestPlayerResumesAfterItsPlaylistHasDrained(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	watchURL, drain := n.watchEmptying(c)
	encoder := encode(t, c.RTMPURL, tallPicture, withSound)
	p, paused := openPlayer(t, watchURL), openPlayer(t, watchURL)
	paused.pause()
	p.shows("#state", "Playing")
	p.playsOn("from the start")
	notices := p.recordNotices()

	encoder.Kill()
	drain()
	time.Sleep(8 * time.Second) // The longer the outage, the less often hls.js would ask.
	p.shows("#state", "Waiting for video")
	last := p.await("the page", func(playerState) bool { return true })
	encode(t, c.RTMPURL, tallPicture, withSound)
	back := p.await("the new broadcast", func(s playerState) bool { return s.Position > last.Newest })
	require.LessOrEqual(t, back.Position, last.Newest+3, "it must begin with the broadcast, after at most a gap")
	p.playsOn("after the outage")
	require.NotRegexp(t, "too slowly|cannot decode", notices())

	paused.shows("#notice", "A new broadcast has begun")
	require.Equal(t, "true", paused.eval(theVideo+".paused"))
	paused.click("#go-live")
	paused.playsOn("once the viewer asks")
}

func TestPlayerTakesSoundAndRenditionsThatComeLater(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom", "--ladder", "360p:360:700,240p:240:400", "--audio-rendition")
	encoder := encode(t, c.RTMPURL, tallPicture, withoutSound)
	watchURL := n.watchWithoutEnds(c)
	p, paused := openPlayer(t, watchURL), openPlayer(t, watchURL)
	paused.pause()
	p.shows("#state", "Playing")
	notices := p.recordNotices()
	reconnect := func(sound string) {
		encoder.Kill()
		encoder = encode(t, c.RTMPURL, tallPicture, sound)
	}

	reconnect(withSound)
	p.matches(theVideo+".webkitAudioDecodedByteCount > 0", "true")
	require.NotRegexp(t, "too slowly|cannot decode", notices())
	paused.shows("#notice", "A new broadcast has begun")
	require.Equal(t, "true", paused.eval(theVideo+".paused"))
	paused.click("#go-live")
	paused.pause()
	source := paused.eval(theVideo + ".currentSrc")
	paused.choose("Sound only")
	paused.matches(fmt.Sprintf("%[1]s.currentSrc !== %[2]q && %[1]s.readyState", theVideo, source), "4")
	require.Equal(t, "true", paused.eval(theVideo+".paused"))
	paused.eval(theVideo + ".play()")
	paused.shows("#notice", "^Sound only")
	paused.matches(`document.querySelector("video").getBoundingClientRect().bottom - document.getElementById("notice").getBoundingClientRect().bottom >= 64`, "true")

	n.tombola("channel", "ladder", "newsroom", "480p:480:1400", "360p:360:700", "240p:240:400").ok()
	reconnect(withSound)
	p.shows("#quality", "^Auto 480p 360p 240p Sound only$")
	p.choose("480p")
	p.shows("#subject", "480p")

	n.tombola("channel", "end", "newsroom").ok() // An open playlist would keep its sound, as silence.
	reconnect(withoutSound)
	paused.shows("#notice", "^This broadcast has no sound")
	paused.choose("240p")
	paused.shows("#subject", "240p")
}

func TestPlayerExplainsItselfInFullScreenAndOnAPhone(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	n.broadcastClip(c)
	// seen reports whether an element's middle is on the screen, with nothing over it.
	seen := func(id string) string {
		return fmt.Sprintf(`((e, r = e.getBoundingClientRect()) => (e.style.pointerEvents = "auto",
			getComputedStyle(e.parentElement).opacity === "1" && document.elementFromPoint(r.x + r.width / 2, r.y + r.height / 2) === e))(document.getElementById(%q))`, id)
	}

	p := openPlayer(t, c.WatchURL+"#key="+proof.NewSigner().Key().String())
	p.do(chromedp.EmulateViewport(320, 640))
	p.shows("#alert", "^Refused a copy")
	p.shows("#notice", "^The key in this link")
	p.matches(`document.getElementById("alert").getBoundingClientRect().top >= document.getElementById("notice").getBoundingClientRect().bottom`, "true")
	p.photograph("wrong-key")

	p.do(chromedp.EmulateViewport(1280, 720), chromedp.Navigate("about:blank"), chromedp.Navigate(c.WatchURL))
	p.shows("#state", "Playing")
	p.photograph("playing")
	p.click("#full-screen")
	p.matches("document.fullscreenElement?.contains("+theVideo+")", "true")
	p.eval(theVideo + ".pause()")
	p.matches(seen("go-live"), "true")
	p.photograph("full-screen-behind")
	p.click("#go-live")
	p.shows("#state", "Playing")
	n.Gateways[0].Kill()
	p.shows("#notice", "^No gateway answers")
	p.matches(seen("notice")+" && document.fullscreenElement !== null", "true")
	p.photograph("full-screen-notice")
}

// Waiting for a second segment would put the first picture over 4 s after the encoder's return.
func TestPlayerResumesOnOneSegment(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	watchURL, drain := n.watchEmptying(c)
	for number := range uint64(2) {
		require.Equal(t, http.StatusOK, n.pushClipSegment(c.StreamKey, number))
	}
	p := openPlayer(t, watchURL)
	last := p.await("the last segment", func(s playerState) bool { return s.Position == 1 })
	drain()
	p.shows("#state", "Waiting for video")
	time.Sleep(4 * time.Second) // The player must have read the empty playlist.

	require.Equal(t, http.StatusOK, n.pushClipSegment(c.StreamKey, 2))
	p.await("the one new segment", func(s playerState) bool { return s.Position > last.Position && s.Frames > 0 })
	_, text := httpGet(t, beside(c.PlaylistURL, "240p.m3u8"))
	require.NotContains(t, string(text), "#EXT-X-ENDLIST", "it must play while the broadcast is live")
}

// awaitDrained waits until all that is listed is older than the shortest window. An open playlist keeps its last three.
func awaitDrained(t *testing.T, c channel) (next proof.Position) {
	grewAt := time.Now()
	eventually(t, "the playlist to drain", func() bool {
		_, text := httpGet(t, beside(c.PlaylistURL, "240p.m3u8"))
		first, entries := parseEntries("240p", string(text))
		if now := first + proof.Position(len(entries)); now != next {
			next, grewAt = now, time.Now()
		}
		return len(entries) <= playview.MinEntries && time.Since(grewAt) > 8*time.Second
	})
	return next
}

// slowLink returns an address of the first gateway, at which a segment takes this many tenths of a second.
func (n *network) slowLink(tenths *atomic.Int64) string {
	t := n.t
	origin, err := url.Parse(n.Gateways[0].URL())
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(origin)
	proxy.FlushInterval = -1
	proxy.ModifyResponse = func(r *http.Response) error {
		if strings.HasSuffix(r.Request.URL.Path, ".ts") {
			r.Body = &trickle{r.Body, r.ContentLength/tenths.Load() + 1}
		} else if strings.HasPrefix(r.Request.URL.Path, "/watch/") && r.StatusCode == http.StatusOK {
			// The page names the gateway's own address, by which the player would go round the link.
			page, err := io.ReadAll(r.Body)
			page = bytes.ReplaceAll(page, []byte(origin.String()), bytes.Repeat([]byte(" "), len(origin.String())))
			r.Body = io.NopCloser(bytes.NewReader(page))
			return err
		}
		return nil
	}
	link := httptest.NewServer(proxy)
	t.Cleanup(link.Close)
	return link.URL
}

func TestPlayerBlamesAConnectionThatIsTooSlowForAnyPicture(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	encode(t, n.createChannel("newsroom").RTMPURL, smallPicture, withSound)
	var tenths atomic.Int64
	tenths.Store(1200)
	openPlayer(t, n.slowLink(&tenths)+"/watch/newsroom").shows("#notice", "too slowly")
}

func TestPlayerBlamesTheConnectionOnlyIfItIsTooSlow(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	encoder := encode(t, n.createChannel("newsroom").RTMPURL, smallPicture, withSound)
	var tenths atomic.Int64
	tenths.Store(4)
	link := n.slowLink(&tenths)
	p := openPlayer(t, link+"/watch/newsroom")
	p.shows("#state", "Playing")
	notices := p.recordNotices()

	encoder.Signal(syscall.SIGSTOP)
	p.shows("#state", "Waiting for video")
	encoder.Signal(syscall.SIGCONT)
	p.playsOn("after the encoder's pause")
	require.NotContains(t, notices(), "too slowly")

	require.Equal(t, link, "http://"+p.await("its gateway", func(playerState) bool { return true }).Gateway)
	tenths.Store(60)
	p.shows("#notice", "too slowly")
}

// A trickle gives this many bytes in each tenth of a second.
type trickle struct {
	io.ReadCloser
	bytes int64
}

func (t *trickle) Read(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return io.ReadAtLeast(t.ReadCloser, p[:min(int64(len(p)), t.bytes)], 1)
}

func TestAPauseOutlastsABroadcastThatTimesOut(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, c.WatchURL)
	p.pause()
	p.eval(fmt.Sprintf(`(window.plays = 0, %s.addEventListener("play", () => plays++))`, theVideo))

	encoder.Kill()
	eventually(t, "the broadcast to time out", func() bool {
		_, text := httpGet(t, beside(c.PlaylistURL, "240p.m3u8"))
		return bytes.Contains(text, []byte("#EXT-X-ENDLIST"))
	})
	encode(t, c.RTMPURL, smallPicture, withSound)
	p.shows("#notice", "A new broadcast has begun")
	require.Equal(t, "0", p.eval("plays"))
	p.click("#go-live")
	p.playsOn("once the viewer asks")
}
