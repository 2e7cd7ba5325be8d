package e2e

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// clapperboard flashes and beeps together, for a tenth of each second.
const clapperboard = `-f lavfi -i color=black:s=320x180:r=30,geq=lum=16+200*lt(mod(T+0.5\,1)\,0.1):cb=128:cr=128 ` +
	`-f lavfi -i aevalsrc=0.5*sin(2*PI*1000*t)*lt(mod(t+0.5\,1)\,0.1):s=48000:c=stereo`

func clapperFilm(t *testing.T, name string, seconds int, sound string) string {
	return samples.Encode(t, name, fmt.Sprintf("%s -t %d -c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 0 -pix_fmt yuv420p %s", clapperboard, seconds, sound))
}

// claps returns when each flash and each beep of a file begins, in seconds by its timestamps.
func claps(t *testing.T, file string) (flashes, beeps []float64) {
	run := func(program, args string) string {
		return runProgram(t, exec.CommandContext(bounded(t), program, strings.Fields("-v error "+args)...)).ok()
	}
	lit := false
	for line := range strings.Lines(run("ffprobe", "-f lavfi movie="+file+",signalstats -show_entries frame=pts_time:frame_tags=lavfi.signalstats.YAVG -of csv=p=0")) {
		var at, light float64
		if _, err := fmt.Sscanf(line, "%f,%f", &at, &light); err == nil {
			if light > 120 && !lit {
				flashes = append(flashes, at)
			}
			lit = light > 120
		}
	}
	first, err := strconv.ParseFloat(strings.Trim(strings.Fields(run("ffprobe", "-select_streams a -show_entries packet=pts_time -of csv=p=0 "+file))[0], ","), 64)
	require.NoError(t, err)
	pcm, quiet := []byte(run("ffmpeg", "-copyts -i "+file+" -af aresample=8000:async=1:min_hard_comp=0.01 -ac 1 -f s16le -")), math.MaxInt32
	for i := 0; i+1 < len(pcm); i += 2 {
		if quiet++; math.Abs(float64(int16(pcm[i])|int16(pcm[i+1])<<8)) > 2000 {
			if quiet > 4000 {
				beeps = append(beeps, first+float64(i/2)/8000)
			}
			quiet = 0
		}
	}
	return flashes, beeps
}

// requireInSync wants a beep with each of the last few flashes.
func requireInSync(t *testing.T, file string, few int, within float64) {
	t.Helper()
	flashes, beeps := claps(t, file)
	require.GreaterOrEqual(t, len(flashes), few)
	for _, flash := range flashes[len(flashes)-few:] {
		require.True(t, slices.ContainsFunc(beeps, func(beep float64) bool { return math.Abs(beep-flash) < within }), "flashes %v, beeps %v", flashes, beeps)
	}
}

func TestOtherSoundReachesViewersAsAACInSync(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Ingests: 1, Engine: engine.FFmpeg})
	require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
	send := func(file string, output ...string) *exec.Cmd {
		return exec.Command("ffmpeg", append([]string{"-v", "error", "-nostdin", "-re", "-i", file, "-c", "copy"}, output...)...)
	}
	ways := map[string]func(channel){
		"mp3-by-rtmp": func(c channel) {
			background(t, send(clapperFilm(t, "mp3.flv", 8, "-c:a libmp3lame -ar 44100"), "-f", "flv", n.Gateways[0].RTMPURL(c.StreamKey)))
		},
		"ac3-by-srt": func(c channel) {
			background(t, send(clapperFilm(t, "ac3.ts", 8, "-c:a ac3 -ac 6"), "-f", "mpegts", n.Ingests[0].SRTURL(c.StreamKey)))
		},
		"opus-by-pipe": func(c channel) { // As fast as it can be read.
			publisher := exec.Command(binary, "publish", "--stream-key", c.StreamKey, "--gateway", n.Gateways[0].URL(), "--dir", string(n.Folder))
			film, err := os.Open(clapperFilm(t, "opus.ts", 8, "-c:a libopus"))
			require.NoError(t, err)
			defer film.Close()
			publisher.Stdin = film
			background(t, publisher)
		},
	}
	for name, broadcast := range ways {
		c := n.createChannel(name, "--ladder", "96p:96:200")
		broadcast(c)
		files, breaks := saveRuns(t, c, awaitPlaylist(t, c.PlaylistURL, "96p", "the end of "+name, hasEnded))
		require.Empty(t, breaks, name)
		requireInSync(t, files[0], 8, 0.045)
		n.tombola("verify", c.PlaylistURL).ok()
	}
}

func TestTheVideoGoesOnWhenTheProcessThatConvertsItsSoundDies(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Ingests: 1, Engine: engine.FFmpeg})
	require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
	c := n.createChannel("news", "--ladder", "240p:180:200")
	sendFile(t, clapperFilm(t, "mp3.flv", 16, "-c:a libmp3lame -ar 44100"), n.Ingests[0].RTMPURL(c.StreamKey))
	awaitSegments(t, c, 1)
	lists, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", n.Ingests[0].Process().PID()))
	require.NoError(t, err)
	var children []string
	for _, list := range lists {
		text, _ := os.ReadFile(list) // Its thread may have ended.
		children = append(children, strings.Fields(string(text))...)
	}
	require.Len(t, children, 1)
	converter, err := strconv.Atoi(children[0])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(converter, syscall.SIGKILL))

	files, breaks := saveRuns(t, c, awaitPlaylist(t, c.PlaylistURL, "240p", "the end", func(m *m3u8.Media) bool { return m.Endlist }))
	require.Empty(t, breaks)
	require.Len(t, frameHashes(t, files[0]), 16*30)
	requireInSync(t, files[0], 4, 0.045)
	require.Contains(t, n.tombola("channel", "health", "news").ok(), "converts the sound to AAC ended")
}
