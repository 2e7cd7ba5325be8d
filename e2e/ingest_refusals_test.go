package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

func TestAnIngestProcessTellsEncodersWhyTheyAreRefusedOrDropped(t *testing.T) {
	t.Parallel()
	hooks, spec := startHooks(t)
	spec.Ledgers = 1
	n := startWithIngest(t, spec)
	recording := filepath.Join(t.TempDir(), "clip.ts")
	require.NoError(t, os.WriteFile(recording, clipSegments(40).Bytes(), 0o600))
	told := func(url string) string {
		output, _ := exec.CommandContext(bounded(t), "ffmpeg", "-v", "error", "-nostdin", "-re", "-i", recording, "-c", "copy", "-f", "flv", url).CombinedOutput()
		return string(output)
	}

	require.Contains(t, told(n.Ingests[0].RTMPURL("nobody.secret")), "no channel has this stream key")
	require.Contains(t, told(n.Ingests[0].RTMPURL(n.createChannel("signed", "--publisher-only").StreamKey)), "takes only segments signed by")
	capped := n.createChannel("capped", "--max-pixels", "16x16")
	require.Equal(t, n.Ingests[0].RTMPURL(capped.StreamKey), capped.RTMPURL)
	require.Equal(t, n.Ingests[0].SRTURL(capped.StreamKey), capped.SRTURL)
	require.Contains(t, told(capped.RTMPURL), "the channel's cap is 256 pixels")

	hooks.answer.Store(http.StatusForbidden)
	require.Contains(t, told(capped.RTMPURL), "auth webhook refused")
	own := connectMovable(t, parseURL(t, capped.RTMPURL).Host, "", capped.StreamKey)
	eventually(t, "the webhook to get the encoder's address", func() bool { return hooks.asked.Load().Remote == own.conn.LocalAddr().String() })
	hooks.answer.Store(http.StatusNoContent)

	for order, cause := range map[string]string{"end": "was ended by", "suspend": "is suspended", "rotate-key": "no channel has this stream key"} {
		c, output := n.createChannel(order), make(chan string, 1)
		go func() { output <- told(c.RTMPURL) }()
		awaitPlaylist(t, c.PlaylistURL, "240p", "a first segment", func(*m3u8.Media) bool { return true })
		n.tombola("channel", order, c.Name).ok()
		require.Contains(t, <-output, cause)
	}
	eventually(t, "the refusal to show in the channel's health", func() bool {
		return strings.Contains(n.tombola("channel", "health", capped.Name).ok(), "the channel's cap is 256 pixels")
	})
}

// The stream begins between keyframes, which are 4 s apart.
func TestStaffSeeAnIngestProcessAndWhatItDrops(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Ingests: 2})
	first, second := n.Ingests[0], n.Ingests[1]
	source := samples.Encode(t, "source.ts", "-f lavfi -i testsrc2="+smallPicture+" -t 8 -c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 0 -pix_fmt yuv420p")
	background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", source, "-c", "copy", "-bsf:v", `noise=drop=eq(n\,0)`,
		"-copyinkf", "-f", "mpegts", first.SRTURL(n.createChannel("news").StreamKey)))
	eventually(t, "the encoder to show", func() bool { return n.status().Ingests[0].Encoders == 1 })
	require.Regexp(t, `INGEST +STATE +ENCODERS +HOST\ningest-1 +up +\d.*\ningest-2 +up +0 `, n.tombola("status").ok())
	var health manage.Health
	eventually(t, "every frame to be counted", func() bool {
		n.tombola("channel", "health", "news", "--json").into(&health)
		return health.Frames != nil && health.Frames.VideoOut >= 60
	})
	require.Len(t, health.Drops, 1)
	require.Equal(t, []int{119, 60, 59}, []int{health.Frames.VideoIn, health.Frames.VideoOut, health.Drops[0].Count})
	require.Contains(t, health.Drops[0].Cause, "before a keyframe")

	second.Kill()
	alerted := func() bool { return strings.Contains(fmt.Sprint(n.status().Alerts), "ingest-2 is not serving") }
	eventually(t, "an alert", alerted)
	p := page{t, openBrowser(t, n.startConsole())}
	p.openTable("ingest")
	p.shows("#rows", "ingest-2.*heard by no gateway.*ingest-1")
	for i := range 8 {
		c := n.createChannel(fmt.Sprint("later-", i))
		require.Equal(t, first.RTMPURL(c.StreamKey), c.RTMPURL)
	}

	n.tombola("network", "revoke", "ingest", second.Name).ok()
	require.False(t, alerted())
	n.tombola("network", "revoke", "ingest", first.Name).ok()
	eventually(t, "the revoked process to exit", func() bool { return !first.Running() })
	require.Contains(t, first.LogTail(3), `ingest "ingest-1" is revoked`)
	require.Equal(t, []status.Ingest{}, n.status().Ingests)
}

// startWithSmallFirstChoices returns a network, and the gateways that its ingest process tries first for the channels "rtmp" and "srt".
// Those have so little memory, and so long a window, that one hog fills them.
func startWithSmallFirstChoices(t *testing.T) (n *network, small []*cluster.Node) {
	names, isSmall := []string{"gateway-1", "gateway-2", "gateway-3", "gateway-4"}, map[string]bool{}
	for _, channel := range []string{"rtmp", "srt"} {
		rendezvous.Sort(names, channel, rendezvous.NodeOf)
		isSmall[names[0]] = true
	}
	n = startWithIngest(t, cluster.Spec{Ledgers: 1, Gateways: len(names), Customize: func(node *cluster.Node) {
		if isSmall[node.Name] {
			node.Settings["memory_mb"], node.Settings["window"] = 128, "10m"
			small = append(small, node)
		}
	}})
	return n, small
}

// hog fills a gateway with one channel, which outranks all others.
func (n *network) hog(g *cluster.Node) {
	name := "hog-at-" + g.Name
	account := n.addAccount(name, plenty)
	n.tombola("channel", "set", name, "--key", n.AdminKey(), "--priority", "1").ok()
	b := n.broadcasterOf(account, g)
	repeat(n.t, 4*pace, func() { b.push(b.cut(filler.Source(rand.Uint64(), 0, 80<<10, 2000))) })
	eventually(n.t, "no headroom", func() bool { return gauge(n.t, g, "tombola_admission_headroom_channels") == 0 })
}

func TestNoEncoderIsRefusedWhileAGatewayHasRoom(t *testing.T) {
	t.Parallel()
	n, small := startWithSmallFirstChoices(t)
	for _, g := range small {
		n.hog(g)
	}
	for _, e := range []*steadyEncoder{n.sendSteadily(n.Ingests[0], "rtmp", 4), n.sendSteadily(n.Ingests[0], "srt", 4)} {
		e.requireEveryFrame(n.Gateways[0])
	}
	for _, g := range small {
		require.Positive(t, gauge(t, g, `tombola_admission_refusals_total{resource="memory"}`))
	}
}

func TestAnEncoderLosesNoFrameWhenItsGatewayFills(t *testing.T) {
	t.Parallel()
	n, small := startWithSmallFirstChoices(t)
	encoders := []*steadyEncoder{n.sendSteadily(n.Ingests[0], "rtmp", 14), n.sendSteadily(n.Ingests[0], "srt", 14)}
	for _, e := range encoders {
		require.Contains(t, small, e.nextSigner(n.Gateways[0]))
	}
	for _, g := range small {
		n.hog(g)
	}
	for _, e := range encoders {
		eventually(t, "the channel to move", func() bool { return !slices.Contains(small, e.nextSigner(n.Gateways[0])) })
	}
	for _, e := range encoders {
		e.requireEveryFrame(n.Gateways[0])
	}
}

func TestAnEncoderIsKeptIfTheLedgerFailsBeforeItsFirstFrame(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1})
	c := n.createChannel("unlucky")
	config, segments := flvSegments(t, 11)
	encoder := connectMovable(t, parseURL(t, c.RTMPURL).Host, "", c.StreamKey)
	eventually(t, "the encoder to be admitted", encoder.answered.Load)
	n.Ledgers[0].Pause()
	encoder.send(config...)
	for i, frames := range segments {
		if i == 7 {
			n.Ledgers[0].Resume()
		}
		for _, frame := range frames {
			encoder.send(frame)
			time.Sleep(2 * time.Second / time.Duration(len(frames)))
		}
	}
	awaitPlaylist(t, c.PlaylistURL, "240p", "video", func(p *m3u8.Media) bool { return !p.Segments[len(p.Segments)-1].Gap })
}
