package e2e

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// It follows the manual's steps. Every job is checked, so one comparison across recipes would convict.
func TestAFleetOfAnotherRecipeMovesToThisOneOnAir(t *testing.T) {
	t.Parallel()
	earlier := mutant.Build(t, "./cmd/tombola", mutant.Edit{File: "internal/worker/engine/recipe.go", Old: "-c:v libx264 -preset veryfast", New: "-c:v libx264 -preset superfast"})
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Engine: engine.FFmpeg, Workers: 4, Referees: 2, Rules: checkingAll(), Customize: func(node *cluster.Node) {
		if node.Role == cluster.Worker || node.Role == cluster.Referee {
			node.Binary = earlier
		}
	}})
	c := n.createChannel("moving", "--ladder", "240p:180:300")
	film := samples.Encode(t, "film.flv", "-f lavfi -i testsrc=s=320x180:r=15,noise=alls=8:allf=t "+withSound+" -t 4 -c:v libx264 -g 30 -sc_threshold 0 -pix_fmt yuv420p")
	encoder := background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", film, "-c", "copy", "-f", "flv", c.RTMPURL))
	listed := 0
	awaitAnother := func() {
		listed = len(awaitPlaylist(t, c.PlaylistURL, "240p", "another segment", func(m *m3u8.Media) bool { return len(m.Segments) > listed }).Segments)
	}
	engineAt := func(position int) string {
		_, body := httpGet(t, beside(c.PlaylistURL, fmt.Sprint(position, ".proof")))
		p, err := proof.Parse(body)
		require.NoError(t, err)
		return p.Receipts[0].Job.Engine
	}
	awaitAnother()
	old := engineAt(0)

	n.tombola("engine", "approve").ok()
	for _, node := range []*cluster.Node{n.Referees[0], n.Workers[0], n.Workers[1], n.Workers[2], n.Workers[3], n.Referees[1]} {
		require.NoError(t, node.Stop(bounded(t)))
		node.Binary = ""
		require.NoError(t, cluster.Start(bounded(t), node))
		awaitAnother()
	}
	n.tombola("engine", "retire", old).ok()
	awaitAnother()
	awaitAnother()
	require.NotEqual(t, old, engineAt(listed-1))

	encoder.Signal(syscall.SIGINT)
	saveEnded(t, c.PlaylistURL, "240p") // It has no gap.
	n.tombola("verify", c.PlaylistURL, "--segments", fmt.Sprint(listed)).ok()
	n.requireNobodyConvicted()
}
