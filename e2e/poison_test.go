package e2e

import (
	"bytes"
	"errors"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

func TestAStreamThatFailsOnEveryWorkerHarmsNoOtherChannel(t *testing.T) {
	t.Parallel()
	const video = "-f lavfi -i testsrc2=s=160x90:r=15 -c:v libx264 -preset veryfast -g 30 -sc_threshold 0 -pix_fmt yuv420p -bf 3 -x264-params b-adapt=0 "
	poison := samples.Encode(t, "poison.flv", video+"-t 10")
	healthy := samples.Encode(t, "healthy.flv", video+"-t 8")
	// A referee would stand in for ejected workers, and at this small size hide their loss.
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Referees: -1, Engine: engine.FFmpeg})
	installed, err := engine.New(n.Network)
	require.NoError(t, err)
	for _, w := range n.Workers {
		n.impersonate(w, func(cfg *worker.Config) { cfg.Engine = abortingEngine{installed} })
	}
	g, bad, good := n.Gateways[0], n.createChannel("poison"), n.createChannel("healthy")

	background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", poison, "-c", "copy", "-f", "flv", bad.RTMPURL))
	// It has the workers to itself at first, since any success would clear their record.
	eventually(t, "three gaps", func() bool {
		_, text := httpGet(t, beside(bad.PlaylistURL, "240p.m3u8"))
		return bytes.Count(text, []byte("#EXT-X-GAP")) >= 3
	})
	streamFile(t, healthy, good.RTMPURL).ok()

	for _, profile := range proof.DefaultLadder() {
		for _, e := range n.viewer(good.Name).await(g, profile.Name, 4) {
			assert.False(t, e.gap, "the healthy channel lost %s of position %d", profile.Name, e.position)
		}
	}
	for _, e := range n.viewer(bad.Name).await(g, "240p", 5) {
		require.True(t, e.gap)
	}
	for _, c := range n.status().Channels {
		if c.Name == bad.Name {
			require.NotNil(t, c.Trouble)
			assert.Contains(t, c.Trouble.Cause, `workers could not transcode it; the last said "ffmpeg failed: signal: aborted"`)
			assert.Contains(t, g.LogTail(1000), "ffmpeg failed: signal: aborted")
		}
	}
	n.requireNobodyConvicted()
}

// An abortingEngine fails at the end of one channel's segments, as an ffmpeg that aborts does. It does not blame the source.
type abortingEngine struct{ engine.Engine }

func (e abortingEngine) Start(h *proof.Header, renditions []engine.Rendition, progress engine.Progress) engine.Transcoder {
	renditions = slices.Clone(renditions)
	for i, r := range renditions {
		if h.Channel == "poison" {
			renditions[i].Done = func([]byte, error) { r.Done(nil, errors.New("ffmpeg failed: signal: aborted")) }
		}
	}
	return e.Engine.Start(h, renditions, progress)
}
