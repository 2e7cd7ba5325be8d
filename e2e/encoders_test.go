package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// An encoder is ffmpeg, connected straight to a gateway, and someone who watches its channel.
type encoder struct {
	*viewer
	// output gives ffmpeg's last arguments.
	output  func(g *cluster.Node) []string
	process *cluster.Process
	played  atomic.Int64
}

func (e *encoder) connect(path string, g *cluster.Node) {
	args := append([]string{"-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", path, "-c", "copy"}, e.output(g)...)
	e.process = background(e.n.t, exec.Command("ffmpeg", args...))
}

func TestDirectEncodersKeepThePromisesThroughFaults(t *testing.T) {
	t.Parallel()
	// Every job is done twice and compared, so a run that a fault spoiled would convict its worker.
	rules := quickRules()
	rules.ProbationJobs = 10_000
	n := startNetwork(t, cluster.Spec{Engine: engine.FFmpeg, Gateways: 3, Rules: rules})
	path := samples.Encode(t, "source.flv", "-f lavfi -i testsrc2=s=160x90:r=15 -t 4 -c:v libx264 -preset veryfast -g 30 -bf 0 -pix_fmt yuv420p")
	var encoders []*encoder
	add := func(name string, output func(g *cluster.Node, key string) []string) {
		key := n.createChannel(name).StreamKey
		e := &encoder{viewer: n.viewer(name), output: func(g *cluster.Node) []string { return output(g, key) }}
		e.connect(path, n.Gateways[0])
		encoders = append(encoders, e)
	}
	add("rtmp", func(g *cluster.Node, key string) []string { return []string{"-f", "flv", g.RTMPURL(key)} })
	add("srt", func(g *cluster.Node, key string) []string { return []string{"-f", "mpegts", g.SRTURL(key)} })
	add("upload", func(g *cluster.Node, key string) []string {
		return []string{"-f", "hls", "-method", "PUT", g.URL() + "/live/" + key + "/@" + g.Name + "/index.m3u8"}
	})
	add("upload-without-id", func(g *cluster.Node, key string) []string {
		return []string{"-f", "hls", "-method", "PUT", g.URL() + "/live/" + key + "/index.m3u8"}
	})
	var stops []func()
	for _, e := range encoders {
		eventually(t, e.channel+" to be on air", func() bool {
			_, text := httpGet(t, beside(n.Gateways[1].PlaylistURL(e.channel), "240p.m3u8"))
			return strings.Contains(string(text), "#EXTINF")
		})
		stops = append(stops, e.alternate(n.Gateways, func(entry) { e.played.Add(1) }))
	}
	playOn := func(after string) {
		for i, before := range together(encoders, func(e *encoder) int64 { return e.played.Load() }) {
			eventually(t, encoders[i].channel+" to play on after "+after, func() bool { return encoders[i].played.Load() >= before+2 })
		}
	}

	n.Workers[0].Kill()
	together(n.Ledgers, func(node *cluster.Node) bool { node.Kill(); return true })
	require.NoError(t, cluster.Start(bounded(t), append([]*cluster.Node{n.Workers[0]}, n.Ledgers...)...))
	playOn("the ledger's crash")
	encoders[3].await(n.Gateways[1], "240p", 16) // Without an id, a first file can be taken for a retry until it is 30 s old.
	n.Gateways[0].Kill()
	for _, e := range encoders {
		e.process.Kill()
		e.connect(path, n.Gateways[1])
	}
	playOn("their gateway's death")
	require.NoError(t, cluster.Start(bounded(t), n.Gateways[0]))

	n.tombola("channel", "rotate-key", "rtmp").ok()
	select {
	case <-encoders[0].process.Done():
	case <-bounded(t).Done():
		t.Fatal("the broadcast outlived its stream key")
	}
	for i, e := range encoders {
		stops[i]()
		e.process.Kill()
	}
	for _, e := range encoders {
		requireBothBroadcasts(t, e.viewer, e.review(e.next))
	}
	require.Empty(t, n.status().Convictions)
}

// requireBothBroadcasts finds a discontinuity between two broadcasts, each signed by a gateway, and decodes all that is listed.
func requireBothBroadcasts(t *testing.T, v *viewer, proofs map[proof.Position]*proof.Proof) {
	var last *proof.Proof
	broadcasts, timeline := 0, uint64(0)
	for _, e := range v.await(v.n.Gateways[0], "240p", v.next) {
		p := proofs[e.position]
		if e.gap || p == nil {
			continue
		}
		require.NotNil(t, p.Delegation, "%s/%s", v.channel, e.uri)
		if last == nil || p.Source.Broadcast != last.Source.Broadcast {
			require.True(t, last == nil || e.timeline > timeline && p.Source.Broadcast > last.Source.Broadcast, "%s/%s begins a broadcast", v.channel, e.uri)
			broadcasts++
		}
		last, timeline = p, e.timeline
		data, err := v.get(v.n.Gateways[0], e.uri)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "segment.ts")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		require.EqualValues(t, p.Source.Frames, decodeTracks(t, path)[0].Frames, "%s/%s", v.channel, e.uri)
	}
	require.GreaterOrEqual(t, broadcasts, 2, v.channel)
}
