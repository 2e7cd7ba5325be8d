package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// slateSecond is the second of playFilm's film that is as bright as the tests' own slate. No test plays that far.
const slateSecond = 65

var slateLasts = flag.Duration("slate-lasts", 5*time.Second, "how much longer an encoder stays away once every player has shown its slate")

func slateImage(t *testing.T) string {
	img := image.NewGray(image.Rect(0, 0, 640, 360))
	copy(img.Pix, bytes.Repeat([]byte{(20 + 3*slateSecond - 16) * 255 / 219}, len(img.Pix)))
	var file bytes.Buffer
	require.NoError(t, png.Encode(&file, img))
	return file.String()
}

// kindsListed describes a playlist with a letter for each segment: v for video, s for a slate, and - for a gap. It also counts the frames of video.
func kindsListed(t *testing.T, c channel) (kinds string, frames uint32) {
	media := awaitPlaylist(t, c.PlaylistURL, "240p", "a playlist", func(*m3u8.Media) bool { return true })
	for i, segment := range media.Segments {
		if segment.Gap {
			kinds += "-"
			continue
		}
		_, raw := httpGet(t, beside(c.PlaylistURL, fmt.Sprint(media.MediaSequence+i, ".proof")))
		p, err := proof.Parse(raw)
		require.NoError(t, err)
		if p.Source.Slate {
			kinds += "s"
		} else {
			kinds, frames = kinds+"v", frames+p.Source.Frames
		}
	}
	return kinds, frames
}

func awaitKinds(t *testing.T, c channel, suffix string) {
	t.Helper()
	began, kinds := time.Now(), ""
	defer func() {
		t.Logf("%s after %v, waiting for %s", kinds, time.Since(began).Round(10*time.Millisecond), suffix)
	}()
	eventually(t, "a playlist that ends with "+suffix, func() bool { kinds, _ = kindsListed(t, c); return strings.HasSuffix(kinds, suffix) })
}

var withSlate = []string{"--ladder", "240p:240:400,72p:72:100", "--reconnect-window-s", "300", "--slate"}

func TestPlayersShowTheSlateAndThenTheStreamer(t *testing.T) {
	for way, seconds := range waysToLeave {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			spec := usualWindowSpec
			spec.Gateways, spec.Recorders, spec.Engine = 2, 1, engine.FFmpeg
			n := startRecordingNetwork(t, spec)
			c := n.createChannel("news", slices.Concat(withSlate, []string{"--recording", "automatic", "--audio-rendition", "--check-percent=5", fmt.Sprint("--low-latency=", way == "killed")})...)
			api := n.serveAPI()
			require.Equal(t, "own", api.call(200, "PUT /v1/channels/news/slate-picture "+slateImage(t))["slate_picture"])
			players, own := openStockPlayers(t), openPlayer(t, c.WatchURL)
			own.eval(`window.turns = [], document.querySelector("tombola-player").on("slate", ({showing}) => turns.push(showing))`)
			encoder := playFilm(t, 0, seconds, "-f", "flv", c.RTMPURL)
			awaitSegments(t, c, 3)
			players.watch(c)
			own.playsOn("at first")
			awaitSegments(t, c, 7)
			encoder.Kill()

			awaitKinds(t, c, "s")
			players.reach(slateSecond)
			own.playsOn("during the slate")
			own.shows("#remark", "^This is a slate")
			require.Contains(t, n.tombola("verify", c.PlaylistURL).ok(), "a slate")
			time.Sleep(*slateLasts)

			playFilm(t, 30, 30, "-f", "flv", c.RTMPURL)
			awaitKinds(t, c, "sv")
			players.matches(`JSON.stringify(Object.entries(reports).filter(([, {shown, error}]) => error || !shown.includes(36)))`, `^\[\]$`)
			own.matches("turns.join()", "^true,false$")

			recording := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Seconds > 30+slateLasts.Seconds() })
			var all manage.Recordings
			n.tombola("recording", "list", "news", "--json").into(&all)
			require.Len(t, all.Recordings, 1)
			n.tombola("verify", recording.Playlist).ok()
			clip := api.call(201, fmt.Sprintf(`POST /v1/clips {"recording": %q, "start": 10, "end": 20}`, recording.ID))
			require.NotEmpty(t, frameHashes(t, clip["mp4_url"].(string)))
		})
	}
}

func TestASlateShowsOnlyWhileNoSenderIsConnected(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2, Ingests: 1})
	require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
	c := n.createChannel("news", withSlate...)
	encoder := playFilm(t, 0, 16, "-f", "flv", n.Ingests[0].RTMPURL(c.StreamKey))
	awaitSegments(t, c, 2)
	encoder.Signal(syscall.SIGSTOP)
	time.Sleep(8 * time.Second)
	encoder.Signal(syscall.SIGCONT)
	awaitKinds(t, c, "vs")
	kinds, frames := kindsListed(t, c)
	require.Regexp(t, `^v+s+$`, kinds)
	require.EqualValues(t, 16*30, frames, "a stall loses no frame")

	playFilm(t, 20, 40, "-f", "flv", n.Ingests[0].RTMPURL(c.StreamKey))
	awaitKinds(t, c, "svv")
	n.Ingests[0].Pause()
	awaitKinds(t, c, "ss")
	n.Ingests[0].Resume()
	awaitKinds(t, c, "vvvv") // Its encoder was never disconnected.
	n.Ingests[0].Kill()
	awaitKinds(t, c, "s")

	// Any gateway makes the next, whichever made the last.
	for _, g := range n.Gateways {
		g.Kill()
		time.Sleep(3 * time.Second)
		require.NoError(t, cluster.Start(bounded(t), g))
	}
	awaitKinds(t, c, "ssssssss")
	n.tombola("verify", c.PlaylistURL).ok()
	n.tombola("channel", "end", "news").ok()
	awaitPlaylist(t, c.PlaylistURL, "240p", "the end", hasEnded)
}

func TestAnUploaderGoesOnAfterItsSlate(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2})
	c := n.createChannel("news", withSlate...)
	encoder := playFilm(t, 0, 60, "-f", "hls", "-hls_time", "2", "-method", "PUT", c.PushURL+"index.m3u8")
	awaitSegments(t, c, 3)
	encoder.Signal(syscall.SIGSTOP)
	awaitKinds(t, c, "vss")
	encoder.Signal(syscall.SIGCONT)
	awaitKinds(t, c, "vvv")
	kinds, _ := kindsListed(t, c)
	require.Regexp(t, `^v+s+v+$`, kinds)
}

func TestABadSlateIsRefused(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	n.createChannel("news")
	n.createChannel("own", "--publisher-only")
	api := n.serveAPI()
	require.Contains(t, api.call(422, `PUT /v1/channels/news/slate-picture {"a": 1}`)["detail"], "PNG or a JPEG")
	api.call(http.StatusRequestEntityTooLarge, "PUT /v1/channels/news/slate-picture "+strings.Repeat("x", 8<<20+1))
	api.call(422, `PATCH /v1/channels/news {"reconnect_window_s": 1801}`)
	api.call(409, `PATCH /v1/channels/own {"slate": true}`)
	api.call(409, "PUT /v1/channels/own/slate-picture "+slateImage(t))

	// An owner's own key takes the largest keyframe too.
	photo := t.TempDir() + "/photo.jpg"
	runProgram(t, exec.Command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "mandelbrot=s=1920x1080", "-frames", "1", photo)).ok()
	n.createChannel("art", "--slate-picture", photo)
	require.Equal(t, "own", n.describeChannel("art").SlatePicture)
	require.Equal(t, "default", api.call(200, "DELETE /v1/channels/art/slate-picture")["slate_picture"])
}
