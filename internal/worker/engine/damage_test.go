package engine

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

// A referee convicts only where neither Concealed nor Doubt speaks. There, and for all H.264, every run must give the same bytes.
func TestADamagedSourcePlaysAndIsKnownToBeDamaged(t *testing.T) {
	const damagedFrame = 9
	for name, options := range map[string]string{
		"H.264": "-c:v libx264 -x264-params slices=3", "HEVC": "-c:v libx265 -preset ultrafast -x265-params log-level=none:slices=3",
	} {
		track := scan(t, command(t, nil, "-f lavfi -i testsrc2=s=320x180:r=30 -t 0.6 -threads 1 "+options+" -f mpegts -")).Video
		for damage, c := range map[string]struct {
			apply func(data []byte) []byte
			known bool
		}{
			"none":            {func(data []byte) []byte { return data }, false},
			"cut":             {func(data []byte) []byte { return data[:len(data)/3] }, true},
			"a slice is lost": {func(data []byte) []byte { return data[:bytes.LastIndex(data, []byte{0, 0, 1})] }, true},
			"no picture":      {func(data []byte) []byte { return data[:7] }, true},
		} {
			t.Run(name+", "+damage, func(t *testing.T) {
				t.Parallel()
				video, engine := track.Frames(), installed(t)
				video[damagedFrame].Data = c.apply(video[damagedFrame].Data)
				e := expect(t, FFmpeg, mpegts.Write(track.Codec, video, nil), 0, uint32(len(video)))
				whole := run(t, engine, e, small)
				require.Len(t, command(t, whole, "-f mpegts -i - -fps_mode passthrough -s 2x2 -f rawvideo -"), 6*len(video))
				mayDiffer := errors.Is(Doubt(t.Context(), engine, e), ErrDamaged)
				require.Equal(t, c.known, validate.Concealed(whole) || mayDiffer)
				if mayDiffer {
					return
				}
				s := start(t.Context(), engine, e.Source.Header(), small, proof.Profile{Height: 180, Kbps: 400})
				for prefixes := range slices.Chunk(enginetest.Prefixes(e), 4) {
					s.Write(prefixes[0])
				}
				streamed, err := s.finish(e)
				require.NoError(t, err)
				require.Equal(t, proof.Sum(whole), proof.Sum(streamed[0]))
			})
		}
	}
}
