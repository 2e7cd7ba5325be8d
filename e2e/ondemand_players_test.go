package e2e

import (
	"bufio"
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

var joinFootage = flag.String("join-footage", "", "a 720p30 file for players to join at full size, on a resting channel and then on a whole ladder")

// A joining is what a viewer saw of a channel. Its times are from the first request.
type joining struct {
	FirstMs, TopMs, FirstHeight, Stalls int
	PlayedAtTop                         float64
	Error                               string
}

// A joiner watches a channel behind a cache until it has played a few seconds at some height.
type joiner func(t *testing.T, c channel, index string, height int) joining

const secondsAtTop = 3

func (p page) awaitTop() (j joining) {
	eventually(p.t, "the top rung to play", func() bool {
		var err error
		j, err = chromedp.Run(p.tab, chromedp.Evaluate[joining]("joining"))
		require.NoError(p.t, err)
		require.Empty(p.t, j.Error)
		return j.PlayedAtTop >= secondsAtTop
	})
	return j
}

func (p page) loadJoiningScript() {
	p.eval(fmt.Sprintf("!!document.head.appendChild(Object.assign(document.createElement('script'), {text: %q}))", contents(p.t, "testdata/joining.js")))
}

func joinWithStockPlayer(name string) joiner {
	return func(t *testing.T, c channel, index string, height int) joining {
		p := openStockPlayers(t)
		p.loadJoiningScript()
		p.eval(fmt.Sprintf("joinWith(%q, %q, %d)", name, beside(c.PlaylistURL, index), height))
		return p.awaitTop()
	}
}

func joinWithOwnPlayer(t *testing.T, c channel, _ string, height int) joining {
	p := &player{page{t, openBrowser(t, c.WatchURL, chromedp.IgnoreCertErrors)}}
	p.eval(fmt.Sprintf("(() => { %s; window.joining = joining; timeJoining(document.getElementById('video'), %d, 0) })()", contents(t, "testdata/joining.js"), height))
	j := p.awaitTop()
	require.Zero(t, p.await("the page", func(playerState) bool { return true }).Refused)
	return j
}

var decodedPicture = regexp.MustCompile(`pts_time:(\S+) .* s:\d+x(\d+) `)

// joinWithFFmpeg takes the first variant. It decodes what is listed at once, so it knows no stalls.
func joinWithFFmpeg(t *testing.T, c channel, index string, height int) (j joining) {
	cmd := exec.CommandContext(bounded(t), "ffmpeg", "-nostdin", "-nostats", "-tls_verify", "0", "-threads", "1", "-i", beside(c.PlaylistURL, index),
		"-map", "0:v:0", "-vf", "showinfo=checksum=0", "-f", "null", "-")
	log, err := cmd.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	began, topFrom, rest := time.Now(), 0.0, new(strings.Builder)
	for lines := bufio.NewScanner(log); j.PlayedAtTop < secondsAtTop; {
		require.True(t, lines.Scan(), "ffmpeg ended: %s", rest)
		picture := decodedPicture.FindStringSubmatch(lines.Text())
		if picture == nil {
			fmt.Fprintln(rest, lines.Text())
			continue
		}
		second, _ := strconv.ParseFloat(picture[1], 64)
		own, _ := strconv.Atoi(picture[2])
		if j.FirstHeight == 0 {
			j.FirstMs, j.FirstHeight = int(time.Since(began).Milliseconds()), own
		}
		if own == height && j.TopMs == 0 {
			j.TopMs, topFrom = int(time.Since(began).Milliseconds()), second
		} else if own == height {
			j.PlayedAtTop = second - topFrom
		}
	}
	return j
}

// Each player has a channel of its own, so that no other wakes it.
func TestPlayersWakeARestingChannelThroughTheCache(t *testing.T) {
	t.Parallel()
	film, ladder, top := *joinFootage, "720p:720:3000,480p:480:1400,360p:360:700,240p:240:400", 720
	settings := []string{"--on-demand", "--no-on-demand"}
	if film == "" {
		film = samples.Encode(t, "film.flv", "-f lavfi -i testsrc2=s=256x144:r=30 "+withSound+" -t 60 -c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -pix_fmt yuv420p")
		ladder, top, settings = "top:144:300,middle:108:200,240p:72:100", 144, settings[:1]
	}
	players := map[string]joiner{"own": joinWithOwnPlayer, "hlsjs": joinWithStockPlayer("hls.js"), "shaka": joinWithStockPlayer("shaka"), "ffmpeg": joinWithFFmpeg}
	for form, index := range map[string]string{"no-low-latency": "index.m3u8", "low-latency": "index.ll.m3u8"} {
		t.Run(form, func(t *testing.T) {
			t.Parallel()
			address := cacheAddress()
			whole := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2, Engine: engine.FFmpeg, Settings: map[cluster.Role]cluster.Settings{
				cluster.Gateway: {"window": "13.5s", "cdn_url": "https://" + address + "/"},
			}})
			startCache(t, address, whole.Gateways[0].URL(), whole.Gateways[1].URL(), whole.Gateways[2].URL())
			for name, join := range players {
				for _, setting := range settings {
					t.Run(name+setting, func(t *testing.T) {
						n := &network{whole.Cluster, t}
						c := n.createChannel(name+setting, setting, "--check-percent=5", "--"+form, "--ladder", ladder)
						background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", film, "-c", "copy", "-f", "flv", c.RTMPURL))
						direct := channel{PlaylistURL: n.Gateways[0].PlaylistURL(c.Name)}
						awaitSegments(t, direct, 4)
						if setting == "--on-demand" {
							n.awaitOnlyTheLowest(direct, 4)
						}
						t.Logf("%+v", join(t, c, index, top))
					})
				}
			}
		})
	}
}
