package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheKeyframeShareFollowsThePictureAndNotItsFiller(t *testing.T) {
	var m ShareMeter
	second := func(size, filler int) {
		for range 30 {
			m.Add(slices.Concat(bytes.Repeat([]byte{1}, size-4), []byte{0, 0, 1, 12}, bytes.Repeat([]byte{0xff}, filler), []byte{0x80}), false, 3000)
		}
	}
	m.Add(bytes.Repeat([]byte{1}, 60_000), true, 0)
	require.Zero(t, m.Percent(), "a keyframe alone says nothing")
	second(9000, 0)
	require.InDelta(t, 10, m.Percent(), 1)
	for range 5 {
		second(100, 8900)
	}
	require.InDelta(t, 90, m.Percent(), 1)
	second(9000, 0)
	require.InDelta(t, 11, m.Percent(), 1)
}

func TestRepeatedFramesMeanAStillPictureOnlyBesideALargeKeyframe(t *testing.T) {
	for size, want := range map[int]float64{8000: 50, 40_000: 4} {
		var m ShareMeter
		m.Add(bytes.Repeat([]byte{1}, 60_000), true, 0)
		for range 30 {
			m.Add(bytes.Repeat([]byte{1}, size), false, 3000)
			m.Add(bytes.Repeat([]byte{1}, 50), false, 3000)
		}
		require.InDelta(t, want, m.Percent(), 1)
	}
}
