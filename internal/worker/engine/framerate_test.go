package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

var capped = proof.Profile{Name: "capped", Height: 120, Kbps: 200, MaxFrameRate: 30}

// retimed gives the frames of a source new times, in ms by display order. Their decoding times lag by that many frames.
func retimed(t *testing.T, data []byte, lag int, ms func(frame int) int64) []byte {
	track := scan(t, data).Video
	video, at := track.Frames(), func(frame int) mpegts.Time { return mpegts.Time(0).Add((10_000 + ms(frame)) * mpegts.TicksPerMs) }
	for shown, unit := range validate.DisplayOrder(track.Units) {
		video[unit].PTS, video[unit].DTS = at(shown), at(unit-lag)
	}
	return mpegts.Write(track.Codec, video, nil)
}

// frameNumbers decodes a rendition of generate's picture, and returns each frame's number.
func frameNumbers(t *testing.T, output []byte) (numbers []int) {
	pictures := command(t, output, "-f mpegts -i - -map 0:v -fps_mode passthrough -enc_time_base 1:90000 -s 2x2 -pix_fmt yuv420p -f rawvideo -")
	for picture := range slices.Chunk(pictures, 6) {
		numbers = append(numbers, (int(picture[0])-20+1)/3)
	}
	return numbers
}

func every(step, from, to int) (numbers []int) {
	for n := from; n < to; n += step {
		numbers = append(numbers, n)
	}
	return numbers
}

func TestACapDropsFramesEvenlyAcrossSegments(t *testing.T) {
	t.Parallel()
	data := generate(t, "-frames:v 66 -an -c:v libx264 -crf 10 -x264-params scenecut=0:b-adapt=0")
	steady := func(perMille int64) func(int) int64 {
		return func(frame int) int64 { return (int64(frame)*1_000_000 + perMille/2) / perMille }
	}
	shaky := func(perMille, most int64) func(int) int64 {
		return func(frame int) int64 {
			return steady(perMille)(frame) + rand.New(rand.NewPCG(1, uint64(frame))).Int64N(most+1)
		}
	}
	for name, c := range map[string]struct {
		nominal uint32
		ms      func(int) int64
		want    []int
	}{
		"50":             {50, steady(50_000), every(2, 3, 63)},
		"59.94":          {60, steady(59_940), every(2, 3, 63)},
		"60":             {60, steady(60_000), every(2, 3, 63)},
		"144":            {144, steady(144_000), every(5, 3, 63)},
		"60 with jitter": {61, shaky(60_000, 7), every(2, 3, 63)},
		"30 with jitter": {31, shaky(30_000, 20), every(1, 3, 63)},
		"60 that slows to 20": {60, func(frame int) int64 { return steady(60_000)(frame + 2*max(frame-43, 0)) },
			slices.Concat(every(2, 3, 43), every(1, 43, 63))},
		"60 that is said to be 30": {30, steady(60_000), slices.Concat(every(1, 3, 9), every(2, 9, 33), every(1, 33, 39), every(2, 39, 63))},
		"30 that comes in pairs":   {30, func(frame int) int64 { return steady(15_000)((frame+1)/2) + int64((frame+1)%2*5) }, every(1, 3, 63)},
		"30 that comes in fours":   {30, func(frame int) int64 { return steady(7_500)((frame+1)/4) + int64((frame+1)%4) }, every(1, 3, 63)},
		"pairs with one timestamp": {60, func(frame int) int64 { return steady(30_000)((frame + 1) / 2) }, every(2, 3, 63)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := retimed(t, data, 2, c.ms)
			var got []int
			for i, engine := range []*ffmpeg{layouts(t)["beside the decoder"], layouts(t)["over a pipe"]} {
				e := atRate(t, expect(t, FFmpeg, data, uint32(3+30*i), 30), c.nominal)
				got = append(got, frameNumbers(t, run(t, engine, e, capped))...)
			}
			require.Equal(t, c.want, got)
		})
	}
}

func TestACapOnFramesThatAreStampedInDecodingOrder(t *testing.T) {
	t.Parallel()
	video := scan(t, generate(t, "-frames:v 30 -an -c:v libx264 -crf 10 -x264-params scenecut=0:b-adapt=0")).Video.Frames()
	for _, rate := range []int{30, 60} {
		for i := range video {
			video[i].PTS = mpegts.Time(0).Add(int64(i * 90_000 / rate))
			video[i].DTS = video[i].PTS
		}
		e := atRate(t, expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 0, 30), uint32(rate))
		require.Equal(t, every(rate/30, 0, 30), frameNumbers(t, run(t, installed(t), e, capped)))
	}
}

func TestTheCaptionsOfDroppedFramesAreKeptInOrder(t *testing.T) {
	t.Parallel()
	const start = "GA94\x03\x41\x00\xfc"
	video := scan(t, generate(t, "-frames:v 21 -an -c:v libx264 -bf 0")).Video.Frames()
	for i := range video {
		video[i].Data = h26x.WithCaptions(video[i].Data, []byte("\x00\x00\x01\x06\x04\x0e\xb5\x00\x31"+start+string([]byte{0x80 + byte(i)})+"\xc1\xff\x80"))
	}
	slow := capped
	slow.MaxFrameRate = 10
	var got []int
	for _, frame := range scan(t, run(t, installed(t), atRate(t, expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 1, 17), 30), slow)).Video.Frames() {
		for _, caption := range bytes.Split(frame.Data, []byte(start))[1:] {
			got = append(got, int(caption[0]-0x80))
		}
	}
	require.Equal(t, every(1, 1, 18), got)
}

func TestTheCheckHoldsAnOutputToItsCap(t *testing.T) {
	data, frames := filler.Source(1, 0, 400_000, 2000)
	e, slow := expect(t, Builtin, data, 0, frames), small
	slow.MaxFrameRate = 10
	all, third := run(t, builtin{}, e, small), run(t, builtin{}, e, slow)
	require.Len(t, scan(t, third).Video.Units, int(frames)/3)
	_, err := e.Check(slow, all)
	require.ErrorContains(t, err, fmt.Sprintf("%d video frames, not %d", frames, frames/3))
	_, err = e.Check(small, third)
	require.ErrorContains(t, err, fmt.Sprintf("%d video frames, not %d", frames/3, frames))
}

// GStreamer's FLV has such timestamps: it moves a B-frame's up to its decoding time, and so past its neighbour's.
func TestTimestampsThatDisagreeWithTheBitstreamAreNoDamage(t *testing.T) {
	t.Parallel()
	data := generate(t, "-frames:v 60 -an -c:v libx264 -crf 10 -x264-params scenecut=0:b-adapt=0")
	for _, rate := range []int64{30, 60} {
		late := retimed(t, data, 2, func(frame int) int64 { return int64(frame)*1000/rate + 1250/rate*int64(frame%8/7) })
		output := run(t, installed(t), atRate(t, expect(t, FFmpeg, late, 0, 60), uint32(rate)), capped)
		require.False(t, validate.Concealed(output), "%d frames a second", rate)
		if rate == 30 {
			require.Equal(t, every(1, 0, 60), frameNumbers(t, output))
		}
	}
}

func TestTheLevelCoversARateThatRises(t *testing.T) {
	t.Parallel()
	data := generate(t, "-frames:v 5 -an -s 640x360 -c:v libx264")
	output := run(t, installed(t), atRate(t, expect(t, FFmpeg, data, 0, 5), 15), proof.Profile{Height: 360, Kbps: 700})
	require.Equal(t, "avc1.64001f", scan(t, output).Video.Name, "360p at 60 frames a second needs level 3.1")
}

// The header's rate comes from the segmenter, which must not take a pair for a faster source.
func TestABroadcastWhoseFramesComeInPairsKeepsThemAll(t *testing.T) {
	t.Parallel()
	b := newBroadcast(t, `-f lavfi -i testsrc2=s=160x90:r=30 -vf settb=1/1000,setpts=floor(N/2)*200/3+mod(N\,2)*5 -fps_mode passthrough -enc_time_base:v 1:1000 -bf 0`, 6, 200)
	frames := 0
	for _, source := range b.sources {
		frames += len(scan(t, run(t, installed(t), source, capped)).Video.Units)
	}
	require.Equal(t, 180, frames)
}
