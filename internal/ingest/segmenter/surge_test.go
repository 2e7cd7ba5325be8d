package segmenter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A small source's uncapped rung is listed with a capped one's segment, unless its header says that it is too fast for the cap.
func TestARateThatRisesBeginsASegmentThatSaysSo(t *testing.T) {
	const slow, all = 40, 300
	inputs, at := []input{picture(0, wide, 0, 0)}, int64(0)
	for n := 1; n < all; n++ {
		if at += second / 60; n <= slow {
			at += second / 20
		}
		inputs = append(inputs, picture(n, nil, at, at))
	}
	v, capped := cutLive(t, inputs, always), proof.DefaultLadder()[2]
	require.Equal(t, upTo(all), v.pictures)
	require.Zero(t, v.discontinuities)
	for _, seg := range v.segments {
		e, err := engine.Expect(engine.FFmpeg, &proof.Source{DurationMs: seg.DurationMs, LeadIn: seg.LeadIn, Frames: seg.Frames, FrameRate: seg.FrameRate}, seg.Data)
		require.NoError(t, err)
		if require.Contains(t, []uint32{15_000, 60_000}, seg.FrameRate); seg.FrameRate == 15_000 {
			require.Len(t, e.Frames(capped), int(seg.Frames))
		}
	}
}
