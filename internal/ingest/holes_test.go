package ingest_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// The keyframe at 2 s is lost. Every segment must be transcoded, and from the keyframe at 4 s every frame must have its own picture and time.
func TestAfterAnOutageAllPlaysInSyncFromTheNextKeyframe(t *testing.T) {
	t.Parallel()
	for _, hole := range [][2]int{{950, 2500}, {1100, 2250}, {1500, 2100}, {1900, 2050}, {1990, 2010}, {700, 3400}, {1300, 3000}, {1800, 2750}} {
		t.Run(fmt.Sprint(hole), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, &pipeline{})
			require.NotContains(t, samples.SendFLV(t, w.rtmpURL(key), samples.Outage(hole[0], hole[1]).Make(t), false), "malformed")
			await(t, "the end", w.ended)
			var first *mpegts.Time
			lumas := map[int]int{}
			for _, s := range w.listed() {
				output := transcode(t.Context(), t, s, 4000) // The first picture after a still one must not be too coarse to read.
				info, err := mpegts.Scan(output)
				require.NoError(t, err)
				require.NotEmpty(t, info.Video.Units, "position %d", s.Source.Position)
				require.NotEmpty(t, info.Audio.Units, "position %d", s.Source.Position)
				path := filepath.Join(t.TempDir(), "rendition.ts")
				require.NoError(t, os.WriteFile(path, output, 0o600))
				corners := samples.FFmpeg(t, "-i", path, "-an", "-fps_mode", "passthrough", "-vf", "crop=2:2:iw/8:ih/8", "-f", "rawvideo", "-")
				for i, unit := range info.Video.Units {
					if first == nil {
						first = &unit.PTS
					}
					lumas[int(unit.PTS.Sub(*first)+1500)/3000] = int(corners[6*i])
				}
			}
			for frame := 120; frame < samples.QuirkFrames; frame++ {
				require.InDelta(t, samples.Luma(frame), lumas[frame], 3, "the picture at frame %d", frame)
			}
		})
	}
}
