package validate

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
)

const (
	x264 = " -c:v libx264 -preset ultrafast"
	x265 = " -c:v libx265 -preset ultrafast -x265-params log-level=none:bframes=0:pools=none"
)

func encode(t *testing.T, options string) mpegts.Track {
	info, err := mpegts.Scan(samples.FFmpeg(t, strings.Fields("-f lavfi -i testsrc2=r=30:s="+options+" -g 3 -frames 6 -f mpegts -")...))
	require.NoError(t, err)
	return info.Video
}

func expect(codec mpegts.Codec, video []mpegts.Frame, ms uint32) (*Expectation, error) {
	src := proof.Source{DurationMs: ms, Frames: uint32(len(video))}
	return Expect(&src, mpegts.Write(codec, video, nil), func(*mpegts.Info) (Form, error) { return Form{}, nil })
}

func TestAPictureThatChangesIsRefusedByName(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ codec, after, refusal string }{
		{x264, "192x96", "to 192x96 4:2:0"},
		{x264, "128x96 -pix_fmt yuv444p", "4:4:4"},
		{x264, "128x96 -pix_fmt yuv420p10le", "in 10 bits"},
		{x264, "128x96 -flags +ildct", "interlaced"},
		{x264, "128x96 -refs 16", "17 buffers"},
		{x264, "128x96 -color_primaries bt709", "in limited range"},
		{x264, "128x96 -colorspace bt709", "colour matrix 1"},
		{x264, "128x96 -level 5.1", ""},
		{x265, "128x96 -color_range pc", "in full range"},
		{x265, "64x64", "to 64x64"},
		{x265, "128x96 -pix_fmt gray", "grey"},
		{x265, "128x96", ""},
	} {
		size, options, _ := strings.Cut(c.after, " ")
		before, after := encode(t, "128x96"+c.codec), encode(t, size+c.codec+" "+options)
		_, err := expect(before.Codec, slices.Concat(before.Frames()[:3], after.Frames()[3:]), 200)
		if c.refusal == "" {
			require.NoError(t, err, c.after)
		} else {
			require.ErrorContains(t, err, c.refusal, c.after)
		}
	}
}

// The other picture follows the slices of a frame, and its start code falls on each byte of a packet in turn.
func TestAChangeIsFoundWhereverItLies(t *testing.T) {
	t.Parallel()
	first, other := encode(t, "128x96"+x264), encode(t, "64x48"+x264)
	hidden := bytes.TrimPrefix(other.Frame(0).Data, []byte{0, 0, 0, 1, 9, 0xf0, 0})
	for padding := range mpegts.PacketBytes {
		video := first.Frames()[:3]
		video[1].Data = slices.Concat(video[1].Data, bytes.Repeat([]byte{0x55}, 400+padding), hidden)
		_, err := expect(mpegts.H264, video, 100)
		require.ErrorContains(t, err, "to 64x48", "after %d bytes", padding)
	}
}

func TestVideoThatCostsMoreThanItShowsIsRefused(t *testing.T) {
	t.Parallel()
	for options, refusal := range map[string]string{
		"4096x4096 -pix_fmt yuv444p10le -refs 16" + x264:           "29 pictures of 96 MiB",
		"1280x720" + x264 + " -x264-params crop-rect=0,0,1216,684": "cropped to 64x36",
	} {
		data := samples.FFmpeg(t, strings.Fields("-f lavfi -i color=s="+options+" -threads 1 -frames 1 -f mpegts -")...)
		_, err := Expect(&proof.Source{DurationMs: 40, Frames: 1}, data, func(*mpegts.Info) (Form, error) { return Form{}, nil })
		require.ErrorContains(t, err, refusal)
	}
}

func TestWorkIsCountedByTimestamps(t *testing.T) {
	t.Parallel()
	track := encode(t, "128x96"+x264)
	for stated, want := range map[uint32]uint32{200: 200, 10: 166} {
		e, err := expect(mpegts.H264, track.Frames(), stated)
		require.NoError(t, err)
		require.Equal(t, want, e.WorkMs)
	}
}

// BenchmarkExpect reads a source of 1.5 MB, as a gateway and a worker each do.
func BenchmarkExpect(b *testing.B) {
	data := samples.FFmpeg(b, strings.Fields("-f lavfi -i testsrc2=s=1280x720:r=30,noise=alls=20:allf=t -t 2 -c:v libx264 -preset veryfast -b:v 6M -maxrate 6M -bufsize 1M -f mpegts -")...)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		_, err := Expect(&proof.Source{DurationMs: 2000, Frames: 60}, data, func(*mpegts.Info) (Form, error) { return Form{}, nil })
		require.NoError(b, err)
	}
}
