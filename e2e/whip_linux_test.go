package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

var whipFor = flag.Duration("whip-for", 0, "how long TestWHIPAtLength broadcasts, up to 10m. It needs 4 cores for each sender, and ffmpeg 8 or later")

// startWHIPNetwork has one ingest process. If it is to lose a share of the packets, its senders' UDP passes through a relay.
func startWHIPNetwork(t *testing.T, spec cluster.Spec, loss float64) *network {
	spec.Ledgers, spec.Gateways, spec.Ingests, spec.Engine = 1, 1, 1, engine.FFmpeg
	spec.Customize = func(n *cluster.Node) {
		if n.WHIP = n.Role == cluster.Ingest; n.Role == cluster.Gateway {
			n.Settings["window"] = "10m"
		}
	}
	n := startNetwork(t, spec)
	if node := n.Ingests[0]; loss > 0 {
		node.Settings["whip_media"] = []string{lossyRelay(t, hostOfURL(t, node.URL()), loss)}
		require.NoError(t, node.WriteConfig())
	}
	require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
	return n
}

// lossyRelay returns an address that leads one sender at a time to another, and loses packets both ways.
func lossyRelay(t *testing.T, to string, loss float64) string {
	front, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	back, err := net.Dial("udp", to)
	require.NoError(t, err)
	t.Cleanup(func() { front.Close(); back.Close() })
	var sender atomic.Value
	go func() {
		for buffer, random := make([]byte, 2000), rand.New(rand.NewPCG(1, 1)); t.Context().Err() == nil; {
			if n, from, err := front.ReadFrom(buffer); err == nil && random.Float64() >= loss {
				sender.Store(from)
				_, _ = back.Write(buffer[:n])
			}
		}
	}()
	go func() {
		for buffer, random := make([]byte, 2000), rand.New(rand.NewPCG(2, 2)); t.Context().Err() == nil; {
			if n, err := back.Read(buffer); err == nil && random.Float64() >= loss {
				_, _ = front.WriteTo(buffer[:n], sender.Load().(net.Addr))
			}
		}
	}()
	return front.LocalAddr().String()
}

// These flash and beep once in four seconds.
const (
	flashingPicture = `-f lavfi -i testsrc2=s=%s:r=30,eq=eval=frame:contrast=0.3:brightness=-0.3+0.7*between(mod(t\,4)\,1.99\,2.19)`
	beepingSound    = `-f lavfi -i aevalsrc=0.5*sin(2*PI*1000*t)*between(mod(t\,4)\,2\,2.2):s=48000:c=stereo`
)

// openCamera opens the page in a Chromium whose fake camera and microphone flash and beep, and presses its button.
func openCamera(t *testing.T, address, size string) page {
	picture := samples.Encode(t, "camera.y4m", fmt.Sprintf(flashingPicture, size)+" -t 4 -pix_fmt yuv420p")
	sound := samples.Encode(t, "microphone.wav", beepingSound+" -t 4")
	p := page{t, openBrowser(t, address,
		chromedp.Flag("use-fake-ui-for-media-stream", true), chromedp.Flag("use-fake-device-for-media-stream", true),
		chromedp.Flag("use-file-for-fake-video-capture", picture), chromedp.Flag("use-file-for-fake-audio-capture", sound),
		chromedp.Flag("allow-loopback-in-peer-connection", true), chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
	)}
	// A browser would take a beep for noise.
	p.eval(`window.ask = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices), navigator.mediaDevices.getUserMedia =
		(wanted) => ask({...wanted, audio: {echoCancellation: false, noiseSuppression: false, autoGainControl: false}})`)
	p.click("#button")
	return p
}

// sources returns the statements of a channel's listed segments.
func sources(t *testing.T, c channel, rendition string) (all []proof.Source) {
	media := awaitPlaylist(t, c.PlaylistURL, rendition, "the end", hasEnded)
	for i := range media.Segments {
		_, raw := httpGet(t, beside(c.PlaylistURL, fmt.Sprint(media.MediaSequence+i, ".proof")))
		p, err := proof.Parse(raw)
		require.NoError(t, err, "segment %d", i)
		all = append(all, p.Source)
	}
	return all
}

func TestABrowserGoesLiveFromItsCamera(t *testing.T) {
	t.Parallel()
	hooks, spec := startHooks(t)
	n := startWHIPNetwork(t, spec, 0)
	node := n.Ingests[0]
	var c struct {
		channel
		WHIPURL string `json:"whip_url"`
	}
	n.tombola("channel", "create", "studio", "--json", "--ladder", "240p:180:300").into(&c)
	require.Equal(t, node.WHIPURL(), c.WHIPURL)

	camera := openCamera(t, node.CameraURL("studio.wrong"), "320x180")
	camera.shows("#status", "Off air: not authorized")
	camera.eval(fmt.Sprintf(`document.getElementById("key").value = "“%s”"`, c.StreamKey))
	camera.click("#button")
	camera.shows("#status", "Off air: .*curly quote")
	camera.eval(fmt.Sprintf(`location.hash = %q`, c.StreamKey))
	camera.matches(`document.getElementById("key").value`, "^"+c.StreamKey)
	camera.click("#button")
	camera.shows("#status", "On air")
	awaitSegments(t, c.channel, 2)
	camera.photograph("camera")
	require.Equal(t, "whip", hooks.asked.Load().Protocol)
	n.awaitEncoders(c.channel, "primary whip on air")
	old := node.Process()
	takeOver(t, node)
	awaitSegments(t, c.channel, 8)
	camera.eval(`document.getElementById("key").value = ""`) // Stop needs no key.
	camera.click("#button")
	listed := sources(t, c.channel, "240p")
	for _, s := range listed {
		require.EqualValues(t, 1, s.Broadcast, "the hand-over kept its session")
		require.Less(t, s.LeadIn, uint32(150), "it sends keyframes when it is asked")
	}
	files, _ := saveRuns(t, c.channel, awaitPlaylist(t, c.PlaylistURL, "240p", "the end", hasEnded))
	flashes, beeps := claps(t, files[len(files)-1])
	require.NotEmpty(t, flashes)
	require.NotEmpty(t, beeps)
	n.tombola("verify", c.PlaylistURL).ok()
	awaitRetired(t, old)

	camera.eval(fmt.Sprintf(`document.getElementById("key").value = %q`, c.StreamKey))
	camera.click("#button")
	awaitSegments(t, c.channel, len(listed)+1)
	successor := takeOver(t, node)
	n.tombola("channel", "end", "studio").ok()
	camera.shows("#status", "Off air: .*was ended")

	camera.click("#button")
	camera.shows("#status", "On air")
	successor.Signal(syscall.SIGSTOP)
	camera.shows("#status", "Nothing is reaching|Connecting again")
	successor.Signal(syscall.SIGCONT)
	camera.eval(`window.lens = document.getElementById("preview").srcObject.getVideoTracks()[0], lens.stop(), lens.dispatchEvent(new Event("ended"))`)
	camera.shows("#status", "Off air: The camera was")
}

// noteFlashes has a page keep, in flashes, when its video showed each, by the machine's clock in seconds.
const noteFlashes = `(() => {
	const video = document.querySelector("#preview, #video") ?? document.querySelector("tombola-player").shadowRoot.querySelector("video");
	const canvas = new OffscreenCanvas(1, 1).getContext("2d", {willReadFrequently: true});
	let lit = false;
	window.flashes = [];
	video.requestVideoFrameCallback(function look(_, frame) {
		canvas.drawImage(video, 0, 0, 1, 1);
		const now = canvas.getImageData(0, 0, 1, 1).data[1] > 140;
		if (now && !lit) flashes.push((performance.timeOrigin + (frame.captureTime ?? frame.expectedDisplayTime)) / 1000);
		lit = now;
		video.requestVideoFrameCallback(look);
	});
})()`

// noteBeeps does the same for the camera's microphone. Each piece of sound comes when it has ended.
const noteBeeps = `(async () => {
	window.beeps = [];
	const track = document.getElementById("preview").srcObject.getAudioTracks()[0];
	for await (const piece of new MediaStreamTrackProcessor({track, maxBufferSize: 100}).readable) {
		const samples = new Float32Array(piece.numberOfFrames);
		piece.copyTo(samples, {planeIndex: 0, format: "f32-planar"});
		window.clock = Math.min(window.clock ?? Infinity, performance.timeOrigin + performance.now() - (piece.timestamp + piece.duration) / 1000);
		const loud = samples.findIndex((s) => Math.abs(s) > 0.06), at = (clock + piece.timestamp / 1000) / 1000 + loud / piece.sampleRate;
		if (loud >= 0 && at > (beeps.at(-1) ?? 0) + 1) beeps.push(at);
		piece.close();
	}
})()`

func (p page) times(name string) (all []float64) {
	require.NoError(p.t, json.Unmarshal([]byte(p.eval("JSON.stringify("+name+")")), &all))
	return all
}

// lag returns the median time from each of the last few events to the nearest of the others that is at least earliest after it.
func lag(t *testing.T, events, others []float64, earliest float64) float64 {
	const few = 7
	require.Greater(t, len(events), few+1)
	var lags []float64
	for _, at := range events[len(events)-few-1 : len(events)-1] {
		if i, _ := slices.BinarySearch(others, at+earliest); i < len(others) {
			lags = append(lags, others[i]-at)
		}
	}
	require.NotEmpty(t, lags)
	slices.Sort(lags)
	return lags[len(lags)/2]
}

// TestWHIPAtLength is run by hand. It logs the figures of journal/decisions/ingest/whip.md.
func TestWHIPAtLength(t *testing.T) {
	if *whipFor == 0 {
		t.Skip("it needs -whip-for")
	}
	senders := map[string]func(*testing.T, *network, channel) (soundLag float64){"chromium": sendFromChromium, "ffmpeg": sendFromFFmpeg}
	for name, send := range senders {
		for _, loss := range []float64{0, 0.01} {
			t.Run(fmt.Sprintf("%s-loses-%g", name, 100*loss), func(t *testing.T) {
				n := startWHIPNetwork(t, cluster.Spec{}, loss)
				c := n.createChannel("studio", "--low-latency", "--check-percent=5")
				sent := send(t, n, c)
				listed, frames, leadIn, withLeadIn := sources(t, c, "240p"), uint32(0), uint32(0), 0
				for _, s := range listed {
					frames, leadIn, withLeadIn = frames+s.Frames, leadIn+s.LeadIn, withLeadIn+int(min(s.LeadIn, 1))
				}
				t.Logf("%d segments with %d frames; %d begin with no keyframe, and repeat %d frames\n%s", len(listed), frames, withLeadIn, leadIn, n.tombola("channel", "health", "studio").ok())
				n.tombola("verify", c.PlaylistURL).ok()
				for _, rendition := range []string{"720p", "480p", "360p", "240p"} {
					media := awaitPlaylist(t, c.PlaylistURL, rendition, "the end", hasEnded)
					media.Segments = media.Segments[max(0, len(media.Segments)-20):]
					files, breaks := saveRuns(t, c, media)
					require.Empty(t, breaks)
					flashes, beeps := claps(t, files[0])
					off := math.Remainder(lag(t, flashes, beeps, -2)-sent, 4)
					t.Logf("at the end, the sound of %s is %.0f ms late", rendition, 1000*off)
					require.InDelta(t, 0, off, 0.045)
				}
			})
		}
	}
}

func sendFromChromium(t *testing.T, n *network, c channel) (soundLag float64) {
	camera := openCamera(t, n.Ingests[0].CameraURL(c.StreamKey), "1280x720")
	camera.shows("#status", "On air")
	time.Sleep(max(*whipFor-time.Minute, 6*time.Second))
	viewer := openPlayer(t, c.WatchURL)
	camera.eval(noteFlashes + "," + noteBeeps)
	viewer.playsOn("at first")
	viewer.eval(noteFlashes)
	time.Sleep(50 * time.Second)
	flashes := camera.times("flashes")
	t.Logf("from the camera to the player takes %.2f s", lag(t, flashes, viewer.times("flashes"), 0))
	soundLag = lag(t, flashes, camera.times("beeps"), -2)
	camera.click("#button")
	return soundLag
}

func sendFromFFmpeg(t *testing.T, n *network, c channel) (soundLag float64) {
	film := samples.Encode(t, "film.mkv", fmt.Sprintf(flashingPicture, "1280x720")+" "+beepingSound+" -t 4 -c:v libx264 -preset veryfast -bf 0 -g 60 -sc_threshold 0 -b:v 3000k -c:a pcm_s16le")
	args := fmt.Sprintf("-v warning -nostdin -re -stream_loop -1 -i %s -t %f -c:v copy -c:a libopus -f whip -authorization %s %s", film, whipFor.Seconds(), c.StreamKey, n.Ingests[0].WHIPURL())
	cmd := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(args)...)
	cmd.Stderr = os.Stderr
	require.NoError(t, cmd.Run())
	return 0
}
