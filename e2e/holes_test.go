package e2e

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var sparedPosition = regexp.MustCompile(`nobody is convicted.* position=(\d+)`)

// A worker whose every output differs stands for an honest one whose memory held something else where the picture has a hole.
func TestOnlyADifferenceOnASoundSourceConvicts(t *testing.T) {
	t.Parallel()
	const x265 = " -c:v libx265 -preset ultrafast -x265-params log-level=none:slices=3:bframes=0:repeat-headers=1"
	for name, options := range map[string]string{
		"H.264": "-c:v libx264 -bf 0 -x264-params slices=3", "HEVC in grey": "-pix_fmt gray" + x265, "HEVC in RGB": "-pix_fmt gbrp" + x265,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const frames = 10
			info, err := mpegts.Scan(samples.FFmpeg(t, strings.Fields("-f lavfi -i testsrc2=s=192x188:r=5 -t 2 -threads 1 "+options+" -f mpegts -")...))
			require.NoError(t, err)
			n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2, Engine: engine.FFmpeg, Rules: checkingAll()})
			honest, err := engine.New(n.Network)
			require.NoError(t, err)
			var wrong atomic.Int64
			odd := n.Workers[0]
			n.impersonate(odd, func(cfg *worker.Config) { cfg.Engine = wrongEngine{honest, &wrong} })
			b := n.broadcaster("holed", n.Gateways...)
			send := func(video []mpegts.Frame) proof.Position {
				s := b.push(b.cut(mpegts.Write(info.Video.Codec, video, nil), frames))
				require.Equal(t, push.Listed, s.outcome, "%s", s)
				return s.Position
			}

			// One picture loses its last slice. In H.264 a copy of another takes its place, so that the decoder sees no damage.
			video, start := info.Video.Frames(), []byte{0, 0, 1}
			data := video[5].Data[:bytes.LastIndex(video[5].Data, start)]
			if video[5].Data = data; info.Video.Codec == mpegts.H264 {
				video[5].Data = slices.Concat(data, data[bytes.LastIndex(data, start):])
			}
			holed := send(video)
			require.Positive(t, wrong.Load())
			n.requireNobodyConvicted()

			// A busy worker may get no job of a segment, or deliver none.
			sound := send(info.Video.Frames())
			for range 10 {
				if time.Sleep(2 * time.Second); len(n.inspect().Convictions) > 0 {
					break
				}
				send(info.Video.Frames())
			}
			eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
			for _, spared := range sparedPosition.FindAllStringSubmatch(n.Referees[0].LogTail(1000), -1) {
				require.Equal(t, fmt.Sprint(holed), spared[1], "a difference on a sound source has convicted nobody")
			}
			convictions := n.inspect().Convictions
			require.Len(t, convictions, 1)
			require.Equal(t, odd.Key[:], convictions[0].Worker)
			var receipt proof.Receipt
			require.NoError(t, canon.Unmarshal(convictions[0].Receipt, &receipt))
			require.GreaterOrEqual(t, receipt.Job.Position, sound)
		})
	}
}
