package segmenter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// requireNoHoleInTheSound stops streams at many moments. Chromium's own player cannot always cross a hole of over two frames.
func requireNoHoleInTheSound(t *testing.T, stop func(*segmenter.Segmenter) error) {
	film := shoot(t, 30, pyramid)
	for i := range int64(40) {
		v := &viewer{t: t}
		s := segmenter.New(joined(t, v.take))
		s.Expect(true, true)
		for _, in := range film.withSound(1+int(i%2)*15, i%5*100*milli) {
			if in.sent < filmStart+5*second+i*77*milli {
				require.NoError(t, s.Add(in.codec, in.Frame))
			}
		}
		require.NoError(t, stop(s))
		info, _ := mpegts.Scan(v.segments[len(v.segments)-1].Data)
		require.NotEmpty(t, info.Video.Units, "silence makes no segment of its own")
		require.LessOrEqual(t, v.lastTime.Sub(*v.lastSound)+film.step-audioStep, int64(2*audioStep), "the sound ends before the picture, in stream %d", i)
	}
}

func TestAStreamsSoundEndsWithItsPicture(t *testing.T) {
	t.Parallel()
	requireNoHoleInTheSound(t, (*segmenter.Segmenter).End)
}

func TestAStalledStreamsSoundEndsWithItsPicture(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the sound ends before the picture") {
		return
	}
	requireNoHoleInTheSound(t, (*segmenter.Segmenter).Interrupt)
}
