package restreamer

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/slate"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
)

// These tests give a timeline what the real segmenter makes of real encoders' pictures.

const (
	filmPictures = 300
	soundTicks   = 1920
	numberMark   = "a-picture-number"
)

var encoders = map[string]string{
	"no B-frames": "-c:v libx264 -x264-params keyint=125:scenecut=0:bframes=0",
	"B-frames":    "-c:v libx264 -x264-params keyint=135:scenecut=0:bframes=3:b-adapt=0",
	"open GOP":    "-c:v libx264 -x264-params keyint=52:scenecut=0:bframes=3:b-adapt=0:open-gop=1",
	"HEVC":        "-c:v libx265 -x265-params keyint=130:scenecut=0:pools=none:log-level=none",
}

// A film has pictures in decoding order. Each has its number in that order, and one of H.264 has a caption too.
type film struct {
	codec    mpegts.Codec
	pictures []mpegts.Frame
}

func shoot(t *testing.T, encoder string, firstNumber int) film {
	data, err := os.ReadFile(samples.Encode(t, "film.ts", fmt.Sprintf("-f lavfi -i testsrc2=s=64x64:r=25 -frames %d -preset veryfast %s", filmPictures, encoder)))
	require.NoError(t, err)
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	f, zero := film{info.Video.Codec, info.Video.Frames()}, info.Video.Units[0].PTS
	for i := range f.pictures {
		p, header := &f.pictures[i], "\x06\x04\x0e\xb5\x00\x31"+samples.CaptionMark+"\x41\xff\xfc\xc8\xe9\xff"
		if f.codec == mpegts.HEVC {
			header = "\x4e\x01"
		}
		message := fmt.Appendf(nil, "\x00\x00\x01%s\x05\x14%s%04d\x80", header, numberMark, firstNumber+i)
		p.Data = slices.Insert(p.Data, bytes.LastIndex(p.Data, []byte{0, 0, 1}), message...)
		p.PTS, p.DTS = mpegts.Ticks(p.PTS.Sub(zero)).Stamp(), mpegts.Ticks(p.DTS.Sub(zero)).Stamp()
	}
	return f
}

func numberOf(data []byte) int {
	_, rest, _ := bytes.Cut(data, []byte(numberMark))
	n, _ := strconv.Atoi(string(rest[:4]))
	return n
}

// cut sends a film and its sound from a timestamp on. The pictures from the stillAt-th on come later by so much.
func (f film) cut(t *testing.T, from mpegts.Ticks, stillAt int, still mpegts.Ticks) (chunks []segmenter.Chunk) {
	s := segmenter.New(func(c segmenter.Chunk) error { chunks = append(chunks, c); return nil })
	var heard mpegts.Ticks
	hearUntil := func(end mpegts.Ticks) {
		for ; heard < end; heard += soundTicks {
			require.NoError(t, s.Add(mpegts.AAC, mpegts.Frame{PTS: (from + heard).Stamp(), DTS: (from + heard).Stamp(), Data: aac.SilenceLike(slate.UsualSound)}))
		}
	}
	for i, p := range f.pictures {
		var late mpegts.Ticks
		if i >= stillAt {
			late = still
		}
		hearUntil(mpegts.Ticks(p.DTS.Sub(0)) + late)
		p.PTS, p.DTS = p.PTS.Add(int64(from+late)), p.DTS.Add(int64(from+late))
		require.NoError(t, s.Add(f.codec, p))
	}
	hearUntil(filmPictures*frameTicks + still)
	require.NoError(t, s.End())
	return chunks
}

// A receiver has what one connection was sent.
type receiver struct {
	timeline
	pictures, sounds []frame
}

func (r *receiver) take(t *testing.T, broadcast uint64, chunks ...segmenter.Chunk) (sounds int) {
	for _, c := range chunks {
		s, err := readSource(&proof.Source{Broadcast: broadcast, LeadIn: c.Header.LeadIn, FrameRate: c.Header.FrameRate, Frames: c.Frames, Discontinuity: c.Discontinuity}, c.Data)
		require.NoError(t, err)
		sounds += len(s.Audio.Sounds())
		for f := range r.place(s, 0).frames() {
			track := &r.sounds
			if f.video {
				track = &r.pictures
			}
			require.GreaterOrEqual(t, f.pts, f.dts)
			if len(*track) > 0 {
				require.Greater(t, f.dts, (*track)[len(*track)-1].dts)
			}
			*track = append(*track, f)
		}
	}
	return sounds
}

func numbersOf(pictures []frame) (all []int) {
	for _, f := range pictures {
		all = append(all, numberOf(f.data))
	}
	return all
}

// requireTimes wants each picture at its own time, as counted from the first sound.
func (r *receiver) requireTimes(t *testing.T, f film, stillAt int, still mpegts.Ticks) {
	for _, p := range r.pictures {
		want := mpegts.Ticks(f.pictures[numberOf(p.data)].PTS.Sub(0))
		if numberOf(p.data) >= stillAt {
			want += still
		}
		require.Equal(t, want, p.pts-r.sounds[0].pts, "picture %d", numberOf(p.data))
	}
	require.EqualValues(t, (len(r.sounds)-1)*soundTicks, r.sounds[len(r.sounds)-1].pts-r.sounds[0].pts, "the sound is unbroken")
}

// endsGroup reports whether all pictures before the i-th are shown before all the rest.
func (f film) endsGroup(i int) bool {
	shown := func(a, b mpegts.Frame) int { return cmp.Compare(a.PTS.Sub(0), b.PTS.Sub(0)) }
	return shown(slices.MaxFunc(f.pictures[:i], shown), slices.MinFunc(f.pictures[i:], shown)) < 0
}

func TestAServiceGetsEachPictureOnce(t *testing.T) {
	t.Parallel()
	for name, encoder := range encoders {
		primary, backup := shoot(t, encoder, 0), shoot(t, encoder, 1000)
		t.Run(name+", across a wrap", func(t *testing.T) {
			for before := mpegts.Second; before < 10*mpegts.Second; before += 900 * mpegts.Millisecond {
				var r receiver
				chunks := primary.cut(t, -before, 0, 0)
				require.True(t, slices.ContainsFunc(chunks, func(c segmenter.Chunk) bool { return c.Discontinuity }))
				require.Equal(t, r.take(t, 1, chunks...), len(r.sounds))
				require.Equal(t, numbers(0, filmPictures), numbersOf(r.pictures))
				r.requireTimes(t, primary, 0, 0)
			}
		})
		t.Run(name+", through a still picture", func(t *testing.T) {
			for at := 100; at < 140; at++ {
				if !primary.endsGroup(at) {
					continue
				}
				for _, from := range []mpegts.Ticks{mpegts.Second, -9 * mpegts.Second} { // The second wraps meanwhile.
					var r receiver
					require.Equal(t, r.take(t, 1, primary.cut(t, from, at, 7*mpegts.Second)...), len(r.sounds))
					require.Equal(t, numbers(0, filmPictures), numbersOf(r.pictures), "at %d", at)
					r.requireTimes(t, primary, at, 7*mpegts.Second)
				}
			}
		})
		t.Run(name+", through a switch in the middle of a GOP", func(t *testing.T) {
			var r receiver
			r.take(t, 1, primary.cut(t, mpegts.Second, 0, 0)[:2]...)
			before, heard := len(r.pictures), len(r.sounds)
			rest := segmenter.Recut(backup.cut(t, 50*mpegts.Second, 0, 0)[1:], 1500, false)
			require.Greater(t, rest[0].Header.LeadIn, uint32(20))
			r.take(t, 2, rest...)

			got := numbersOf(r.pictures[before:])
			require.True(t, r.pictures[before].key)
			require.IsIncreasing(t, got)
			require.Equal(t, 1000+filmPictures-1, got[len(got)-1])
			require.Less(t, r.sounds[heard].pts-r.sounds[heard-1].pts, 300*mpegts.Millisecond, "its lead-in takes a moment")
			shown := slices.SortedFunc(slices.Values(r.pictures), func(a, b frame) int { return cmp.Compare(a.pts, b.pts) })
			require.ElementsMatch(t, got, numbersOf(shown[before:]), "none is shown before the primary's last")
			require.True(t, slices.IsSortedFunc(numbersOf(shown[before:]), func(a, b int) int {
				return cmp.Compare(backup.pictures[a-1000].PTS, backup.pictures[b-1000].PTS)
			}))
			last, lastSound := shown[len(shown)-1], r.sounds[len(r.sounds)-1]
			require.EqualValues(t, (filmPictures-1)*frameTicks-(filmPictures*frameTicks-1)/soundTicks*soundTicks, last.pts-lastSound.pts, "it is in sync")
		})
	}
}

func TestSlatesThatAreAllAlikeAreAllSent(t *testing.T) {
	var r receiver
	const each = slate.FrameRate * slate.DurationMs / 1000
	for index := range uint32(3) {
		data, err := slate.Slate{Picture: h26x.BlackKeyframe(), Sound: slate.UsualSound}.Segment(index % 2)
		require.NoError(t, err)
		r.take(t, 1, segmenter.Chunk{Header: &proof.Header{FrameRate: 1000 * slate.FrameRate}, Data: data, Frames: each, Discontinuity: index%2 == 0})
	}
	require.Len(t, r.pictures, 3*each)
}
