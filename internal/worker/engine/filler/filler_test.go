package filler_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

func scan(t require.TestingT, data []byte) mpegts.Info {
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	return info
}

func TestSource(t *testing.T) {
	for _, size := range []int{0, 1000, 8192, 100_000, 5 << 20} {
		data, frames := filler.Source(1, 7, size, 2000)
		info := scan(t, data)
		require.Equal(t, filler.Descriptor, info.Descriptors)
		require.Len(t, info.Video.Units, int(frames))
		require.InDelta(t, max(size, 3*mpegts.PacketBytes), len(data), mpegts.PacketBytes/2)
		require.Equal(t, h26x.Picture{Width: 1920, Height: 1080, PixelWidth: 1, PixelHeight: 1, Refresh: true}, info.Picture)
		require.Equal(t, mpegts.Time(7*2000*mpegts.TicksPerMs), info.Video.Units[0].PTS)

		again, _ := filler.Source(1, 7, size, 2000)
		other, _ := filler.Source(2, 7, size, 2000)
		require.True(t, bytes.Equal(data, again))
		require.False(t, bytes.Equal(data, other))
	}
}

func TestFillHasEverySize(t *testing.T) {
	for side := 2; side <= 4096; side += 2 {
		picture := scan(t, filler.Fill(0, side, 4098-side, []mpegts.Time{0}, 0)).Picture
		require.Equal(t, [2]int{side, 4098 - side}, [2]int{picture.Width, picture.Height})
	}
}

func TestASmallSourceCanBeSentFrameByFrame(t *testing.T) {
	for _, size := range []int{18 * mpegts.PacketBytes, 8192, 1500_000} {
		data, frames := filler.Source(1, 7, size, 2000)
		require.GreaterOrEqual(t, frames, uint32(16))
		end := 0
		for n := range int(frames) {
			end = filler.FrameEnd(data, end)
			require.Len(t, scan(t, data[:end]).Video.Units, n+1)
		}
		require.Len(t, data, end)
	}
}
