package h26x_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
)

// Whatever a track holds, nothing panics, and a keyframe is one that a worker can describe.
func FuzzSequence(f *testing.F) {
	f.Add(false, []byte("\x00\x00\x01\x67\x42\xc0\x28\xda\x02\x80\xbf\xe5\x40\x00\x00\x01\x68\xce\x3c\x80\x00\x00\x01\x06\x2f\x03\x08\x00\x09\x80"+
		"\x00\x00\x01\x65\x88\x84\x21\x00\x00\x01\x41\x9a\x21\x6c"))
	f.Add(true, []byte("\x00\x00\x01\x42\x01\x01\x01\x60\x00\x00\x03\x00\x90\x00\x00\x03\x00\x00\x03\x00\x5d\xa0\x02\x80\x80\x2d\x16\x59\x7a\x49\x30\xbc\x05"+
		"\x00\x00\x01\x44\x01\xc1\x72\xb4\x62\x40\x00\x00\x01\x28\x01\xaf\x11\x00\x00\x01\x02\x01\xd0\x19\x7e\x10\x00\x00\x01\x02\x01\x64\x09\x7e\x10"))
	f.Fuzz(func(t *testing.T, hevc bool, data []byte) {
		codec := map[bool]h26x.Codec{false: h26x.H264, true: h26x.HEVC}[hevc]
		var sequence h26x.Sequence
		for len(data) > 0 {
			end := new(h26x.Splitter).Next(codec, data)
			if end < 0 {
				end = len(data)
			}
			require.Positive(t, end)
			unit, err := sequence.Complete(codec, data[:end])
			if data = data[end:]; err != nil {
				return
			}
			if h26x.WithoutOrientation(codec, unit.Data); unit.Key {
				described, err := h26x.Describe(codec, unit.Data)
				require.NoError(t, err)
				require.Equal(t, unit.Picture.Orientation, described.Picture.Orientation)
			}
		}
	})
}
