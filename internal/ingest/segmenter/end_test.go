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

// requireSoundInTheLastSegment stops streams at each frame around a keyframe. video.js cannot get past a segment that lacks a track.
func requireSoundInTheLastSegment(t *testing.T, stop func(*segmenter.Segmenter) error) {
	for _, film := range []film{shoot(t, 30, pyramid), shoot(t, 30, x264+"keyint=60:bframes=0"), shoot(t, 60, x264+"keyint=120:bframes=0")} {
		for _, lag := range []int64{-100 * milli, 0, 30 * milli, 200 * milli} {
			inputs := film.withSound(1, lag)
			for count, last := range inputs {
				if last.sent < filmStart+1800*milli || last.sent > filmStart+2200*milli {
					continue
				}
				v := &viewer{t: t}
				s := segmenter.New(joined(t, v.take))
				s.Expect(true, true)
				for _, in := range inputs[:count] {
					require.NoError(t, s.Add(in.codec, in.Frame))
					require.NoError(t, s.Advance(false))
				}
				require.NoError(t, stop(s))
				info, _ := mpegts.Scan(v.segments[len(v.segments)-1].Data)
				require.NotEmpty(t, info.Audio.Units, "the last segment has no sound: %s, lag %d, %d messages", film.name, lag, count)
			}
		}
	}
}

func TestAStreamsLastSegmentHasSound(t *testing.T) {
	t.Parallel()
	requireSoundInTheLastSegment(t, (*segmenter.Segmenter).End)
}

func TestAStalledStreamsLastSegmentHasSound(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the last segment has no sound") {
		return
	}
	requireSoundInTheLastSegment(t, (*segmenter.Segmenter).Interrupt)
}
