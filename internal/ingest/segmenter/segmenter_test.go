package segmenter_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

const (
	second    = 90_000
	audioStep = 1920 // 1,024 samples at 48 kHz
)

// keyframe returns an IDR picture with its parameter sets.
func keyframe(width int) []byte {
	info, err := mpegts.Scan(filler.Fill(1, width, 360, []mpegts.Time{0}, 0))
	if err != nil {
		panic(err)
	}
	return info.Video.Frame(0).Data
}

var wide, narrow = keyframe(640), keyframe(202)

// An input is a frame whose payload ends with its number, and the time at which it is sent.
type input struct {
	codec mpegts.Codec
	mpegts.Frame
	sent int64
}

func picture(number int, key []byte, pts, dts int64) input {
	data := slices.Clone(key)
	if key == nil {
		data = []byte{0, 0, 1, 0x41, 0x9a}
	}
	return input{mpegts.H264, mpegts.Frame{PTS: mpegts.Time(0).Add(pts), DTS: mpegts.Time(0).Add(dts), Data: fmt.Appendf(data, "%08d", number)}, dts}
}

func sound(number int, channels byte, pts int64) input {
	header := []byte{0xff, 0xf1, 0x4c, channels << 6, 15 >> 3, 15 & 7 << 5, 0xfc}
	return input{mpegts.AAC, mpegts.Frame{PTS: mpegts.Time(0).Add(pts), Data: fmt.Appendf(header, "%08d", number)}, pts}
}

func numberOf(f mpegts.Frame) (n int) {
	n, _ = strconv.Atoi(string(f.Data[len(f.Data)-8:]))
	return n
}

// isSilence tells the segmenter's own frames, which are shorter than any with a number.
func isSilence(f mpegts.Frame) bool { return len(f.Data) < 15 }

// An encoder describes a stream with closed GOPs.
type encoder struct {
	origin, step, audioLag int64
	frames, gop, bFrames   int
	audio                  bool
}

func (e encoder) inputs() (all []input) {
	var order []int
	for key := 0; key < e.frames; key += e.gop {
		order = append(order, key)
		for from, end := key+1, min(key+e.gop, e.frames); from < end; from += e.bFrames + 1 {
			anchor := min(from+e.bFrames, end-1)
			order = append(order, anchor)
			for b := from; b < anchor; b++ {
				order = append(order, b)
			}
		}
	}
	for i, n := range order {
		var key []byte
		if n%e.gop == 0 {
			key = wide
		}
		all = append(all, picture(n, key, e.origin+int64(n)*e.step, e.origin+int64(i-min(1, e.bFrames))*e.step))
	}
	for n := 0; e.audio && int64(n)*audioStep < int64(e.frames)*e.step; n++ {
		in := sound(n, 2, e.origin+int64(n)*audioStep)
		in.sent += e.audioLag
		all = append(all, in)
	}
	return bySending(all)
}

func bySending(all []input) []input {
	slices.SortStableFunc(all, func(a, b input) int { return cmp.Compare(a.sent, b.sent) })
	return all
}

// A viewer checks each segment as a worker does, and notes what it would play.
type viewer struct {
	t                require.TestingT
	segments         []segment
	pictures, sounds []int
	durationMs       int64
	// discontinuities leaves out the one that follows a wrap of the timestamps, which wraps counts.
	discontinuities, wraps int
	books                  books
	// lastWrap indexes the segment that followed the last wrap. Each wrap excuses only one discontinuity.
	lastWrap int
	// last is the newest picture.
	last     []byte
	lastTime mpegts.Time
	// lastSound is when the newest sound on this timeline is played, if there is any. A file's sound may run ahead of its pictures.
	lastSound *mpegts.Time
}

func (v *viewer) take(seg segment) error {
	_, err := engine.Expect(engine.FFmpeg, &proof.Source{DurationMs: seg.DurationMs, LeadIn: seg.LeadIn, Frames: seg.Frames}, seg.Data)
	require.NoError(v.t, err)
	info, _ := mpegts.Scan(seg.Data)
	frames := info.Video.Frames()
	require.True(v.t, len(frames) == 0 || frames[0].Key)
	for i := 1; i < len(frames); i++ {
		if frames[i].DTS.Sub(frames[i-1].DTS) <= 0 {
			require.Fail(v.t, "the decoding times do not rise")
		}
	}
	slices.SortFunc(frames, func(a, b mpegts.Frame) int { return int(a.PTS.Sub(b.PTS)) })
	if sounds := info.Audio.Units; len(sounds) > 0 {
		v.lastSound = &sounds[len(sounds)-1].PTS
	} else if seg.Discontinuity {
		v.lastSound = nil
	}
	for i, f := range frames[seg.LeadIn:][:seg.Frames] {
		// While the audio goes on alone, a segment begins with the last picture again.
		hasSound := len(info.Audio.Units) > 0 || v.lastSound != nil && v.lastSound.Sub(f.PTS) > 0
		if i == 0 && hasSound && len(v.pictures) > 0 && bytes.Equal(f.Data, v.last) && f.PTS != v.lastTime {
			continue
		}
		v.last, v.lastTime = f.Data, f.PTS
		v.pictures = append(v.pictures, numberOf(f))
	}
	for _, f := range slices.DeleteFunc(info.Audio.Frames(), isSilence) {
		v.sounds = append(v.sounds, numberOf(f))
	}
	switch {
	case !seg.Discontinuity:
	case anyBeforeWrap(v.segments[v.lastWrap:]) && goesOnAcrossWrap(v.segments[len(v.segments)-1], seg):
		v.wraps, v.lastWrap = v.wraps+1, len(v.segments)
	default:
		v.discontinuities++
	}
	v.segments, v.durationMs = append(v.segments, seg), v.durationMs+int64(seg.DurationMs)
	return nil
}

func anyBeforeWrap(segments []segment) bool {
	return slices.ContainsFunc(segments, func(seg segment) bool { return seg.Frames > 0 && seg.firstPicture().Sub(0) < 0 })
}

// goesOnAcrossWrap reports whether a segment begins where the one before ends, and the timestamps wrapped in that.
// A first picture can be up to LongestStill after its segment's start, and a wrap can move the timestamps on by as much.
func goesOnAcrossWrap(before, seg segment) bool {
	if before.Frames == 0 || seg.Frames == 0 {
		return false
	}
	from, to := before.firstPicture().Sub(0), seg.firstPicture().Sub(0)
	leap := to - from - int64(before.DurationMs)*milli
	return from <= validate.LongestStill && to >= 0 && leap >= -validate.LongestStill && leap <= 2*validate.LongestStill
}

func (seg segment) firstPicture() mpegts.Time {
	info, _ := mpegts.Scan(seg.Data)
	return info.Video.Units[validate.DisplayOrder(info.Video.Units)[seg.LeadIn]].PTS
}

func cut(t require.TestingT, inputs []input) *viewer {
	return cutLive(t, inputs, func(int) bool { return false })
}

// cutLive lets the segmenter advance after the inputs that live picks.
func cutLive(t require.TestingT, inputs []input, live func(i int) bool) *viewer {
	v := &viewer{t: t}
	return v.watch(segmenter.New(joined(v.t, v.take)), inputs, live)
}

// cutDeclared is cutLive for a stream that has declared both tracks.
func cutDeclared(t require.TestingT, inputs []input, live func(i int) bool) *viewer {
	v := &viewer{t: t}
	s := segmenter.New(joined(v.t, v.take))
	s.Expect(true, true)
	return v.watch(s, inputs, live)
}

func (v *viewer) watch(s *segmenter.Segmenter, inputs []input, live func(i int) bool) *viewer {
	t := v.t
	s.OnTally = v.books.take
	for i, in := range inputs {
		err := s.Add(in.codec, in.Frame)
		if err == nil && live(i) {
			err = s.Advance(i+1 < len(inputs) && inputs[i+1].codec != mpegts.AAC)
		}
		if err != nil {
			require.NoError(t, err, "input %d", i)
		}
	}
	require.NoError(t, s.Flush())
	v.books.requireBalanced(t)
	return v
}

func upTo(n int) (numbers []int) {
	for i := range n {
		numbers = append(numbers, i)
	}
	return numbers
}

func sounds(inputs []input) int {
	return len(slices.DeleteFunc(slices.Clone(inputs), func(in input) bool { return in.codec != mpegts.AAC }))
}

func drawEncoder(t *rapid.T) encoder {
	e := encoder{
		origin:   rapid.SampledFrom([]int64{0, 126_000, 1<<33 - 5*second}).Draw(t, "origin"),
		step:     rapid.SampledFrom([]int64{750, 1500, 3000, 3003, 3600, 3754, 9000}).Draw(t, "step"),
		audioLag: rapid.Int64Range(-second/3, second).Draw(t, "audio lag"),
		bFrames:  rapid.IntRange(0, 8).Draw(t, "B-frames"),
		audio:    rapid.Bool().Draw(t, "audio"),
	}
	e.gop = rapid.IntRange(1, int(10*second/e.step)).Draw(t, "GOP")
	e.frames = rapid.IntRange(int(3*second/e.step), int(25*second/e.step)).Draw(t, "frames")
	return e
}

// drawPace says after which inputs a reader would have to wait.
func drawPace(t *rapid.T) func(i int) bool {
	every := rapid.SampledFrom([]int{0, 1, 1, 7, 50}).Draw(t, "pace")
	return func(i int) bool { return every > 0 && i%every == 0 }
}

func TestAnyEncoderIsCutWithoutLossOrDrift(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := drawEncoder(t)
		inputs := e.inputs()
		v := cutLive(t, inputs, drawPace(t))
		require.Equal(t, upTo(e.frames), v.pictures)
		require.Equal(t, upTo(sounds(inputs)), v.sounds)
		require.InDelta(t, int64(e.frames)*e.step/90, v.durationMs, 1)
		require.Zero(t, v.discontinuities)
		last := v.segments[len(v.segments)-1]
		require.Equal(t, anyBeforeWrap(v.segments) && last.firstPicture().Sub(0) >= 0, v.wraps == 1, "a discontinuity follows a wrap")
		for _, seg := range v.segments[:len(v.segments)-1] {
			require.GreaterOrEqual(t, seg.DurationMs, uint32(1000))
		}
	})
}

func TestAPauseOfTheVideoKeepsItsLastPicture(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := drawEncoder(t)
		e.audio, e.audioLag, e.frames = true, e.audioLag/3, min(e.frames, int(8*second/e.step))
		// Any two frames may be far apart. An encoder decodes at the times of the frames that it was given before.
		times, at := make([]int64, e.frames), e.origin
		pauses := rapid.MapOfN(rapid.IntRange(3, e.frames-1), rapid.Int64Range(second/4, 12*second), 1, 4).Draw(t, "pauses")
		for n := range times {
			at += pauses[n]
			times[n], at = at, at+e.step
		}
		inputs := encoder{origin: e.origin, step: e.step, frames: e.frames, gop: e.gop, bFrames: e.bFrames}.inputs()
		for i := range inputs {
			dts := times[0] - e.step
			if before := i - min(1, e.bFrames); before >= 0 {
				dts = times[before]
			}
			inputs[i].PTS, inputs[i].DTS, inputs[i].sent = mpegts.Time(0).Add(times[numberOf(inputs[i].Frame)]), mpegts.Time(0).Add(dts), dts
		}
		for n := 0; e.origin+int64(n)*audioStep < at; n++ {
			inputs = append(inputs, sound(n, 2, e.origin+int64(n)*audioStep))
			inputs[len(inputs)-1].sent += e.audioLag
		}
		bySending(inputs)

		v := cutLive(t, inputs, drawPace(t))
		require.Equal(t, upTo(e.frames), slices.Sorted(slices.Values(v.pictures)))
		require.Equal(t, upTo(sounds(inputs)), v.sounds)
		require.Zero(t, v.discontinuities)
		require.InDelta(t, (at-e.origin)/90, v.durationMs, 2000, "the last frame may be taken to last as long as those before")
		for i, seg := range v.segments {
			info, _ := mpegts.Scan(seg.Data)
			require.NotZero(t, seg.Frames, "segment %d", i)
			if i == len(v.segments)-1 && seg.DurationMs <= 22 {
				break // No audio frame need begin in so short an end.
			}
			require.NotEmpty(t, info.Audio.Units, "segment %d of %d, of %d ms", i, len(v.segments), seg.DurationMs)
			require.Less(t, displayTimes(t, seg.Data)[seg.LeadIn].Sub(info.Audio.Units[0].PTS), int64(second), "segment %d", i)
		}
	})
}

func TestAClockJumpIsOneDiscontinuity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := drawEncoder(t)
		inputs := e.inputs()
		// Either track may reach the jump first, and the video need not be at a keyframe.
		from := int64(rapid.IntRange(0, (e.frames-1)/e.gop).Draw(t, "GOPs") * e.gop)
		if e.bFrames == 0 {
			from = rapid.Int64Range(0, int64(e.frames-1)).Draw(t, "frames before")
		}
		if from*e.step < 3*second/2 || (int64(e.frames)-from)*e.step < second/2 {
			return
		}
		jump := rapid.SampledFrom([]int64{-1000 * second, -3 * second, -second, 3 * second, 20 * second, 1 << 31}).Draw(t, "jump")
		for i, in := range inputs {
			if in.PTS.Sub(mpegts.Time(0).Add(e.origin)) >= from*e.step {
				inputs[i].PTS, inputs[i].DTS = in.PTS.Add(jump), in.DTS.Add(jump)
			}
		}
		v := cutLive(t, inputs, drawPace(t))
		require.Equal(t, upTo(e.frames), v.pictures)
		require.Equal(t, upTo(sounds(inputs)), v.sounds)
		require.Equal(t, 1, v.discontinuities)
	})
}

func TestASegmentLeavesWithTheNextFrame(t *testing.T) {
	v := &viewer{t: t}
	s := segmenter.New(joined(v.t, v.take))
	for i, in := range (encoder{step: 3000, frames: 200, gop: 250}).inputs() {
		require.NoError(t, s.Add(in.codec, in.Frame))
		require.Len(t, v.segments, i/60)
	}
}

func TestRegularKeyframesNeedNoLeadIn(t *testing.T) {
	for _, gop := range []int{30, 48, 57, 60, 70} {
		// A stray keyframe at the start puts the rest out of step with the first target.
		inputs := append(encoder{step: 3000, frames: 25, gop: 25}.inputs(), encoder{origin: 25 * 3000, step: 3000, frames: 1200, gop: gop}.inputs()...)
		for _, seg := range slices.Concat(cut(t, inputs).segments[8:], cutLive(t, inputs, always).segments[8:]) {
			assert.Zero(t, seg.LeadIn, "a keyframe every %d frames", gop)
		}
	}
}

func TestAStreamJoinedMidwayStartsWithBothTracks(t *testing.T) {
	inputs := encoder{step: 3000, frames: 480, gop: 240, audio: true}.inputs()
	v := cut(t, inputs[40:])
	assert.Equal(t, upTo(480)[240:], v.pictures)
	assert.Len(t, v.segments, 4)
	assert.Zero(t, v.discontinuities)
}

func TestAudioOnAnotherClockIsMovedToTheVideos(t *testing.T) {
	inputs := encoder{step: 3000, frames: 300, gop: 60, audio: true}.inputs()
	for i, in := range inputs {
		if in.codec == mpegts.AAC {
			inputs[i].PTS = in.PTS.Add(3600 * second)
		}
	}
	v := cut(t, inputs)
	assert.Equal(t, upTo(sounds(inputs)), v.sounds)
	assert.Zero(t, v.discontinuities)
	info, _ := mpegts.Scan(v.segments[3].Data)
	assert.InDelta(t, 6*second, int64(info.Audio.Units[0].PTS), second/10)
}

func TestAnAudioFrameMaySpanPackets(t *testing.T) {
	run := slices.Concat(sound(0, 2, 0).Data, sound(1, 2, 0).Data, sound(2, 2, 0).Data)
	v := cut(t, []input{
		{codec: mpegts.AAC, Frame: mpegts.Frame{Data: run[:18]}},
		{codec: mpegts.AAC, Frame: mpegts.Frame{PTS: 2 * audioStep, Data: run[18:]}},
	})
	assert.Equal(t, upTo(3), v.sounds)
	assert.EqualValues(t, 64, v.durationMs)
}

func TestMemoryIsBounded(t *testing.T) {
	large := append([]byte{0, 0, 1, 0x41}, bytes.Repeat([]byte{1}, 1<<20)...)
	for want, next := range map[string]func(i int64) input{
		"without a keyframe": func(i int64) input { return picture(0, nil, i*3000, i*3000) },
		"32 MiB":             func(i int64) input { return picture(0, large, i*3000, i*3000) },
		"not advance":        func(int64) input { return picture(0, nil, 0, 0) },
		"do not advance":     func(int64) input { return sound(0, 2, 0) },
	} {
		s := segmenter.New(func(segmenter.Chunk) error { return nil })
		err := s.Add(mpegts.H264, picture(0, wide, 0, 0).Frame)
		for i := int64(1); i < 5000 && err == nil; i++ {
			in := next(i)
			err = s.Add(in.codec, in.Frame)
		}
		assert.ErrorContains(t, err, want)
	}
}

// Whatever the timestamps do, every segment is one that a worker accepts, and no frame is shown twice.
func FuzzTimestamps(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 3, 0, 0, 3, 2, 4, 2, 0}, 80))
	f.Add(bytes.Repeat([]byte{8, 3, 0, 7, 3, 2, 11, 2, 0}, 80))
	f.Add([]byte{1, 0, 0, 0, 100, 9, 4, 200, 0, 2, 130, 0, 5, 7, 0, 0, 255, 255, 6, 0, 0, 0, 3, 3})
	f.Fuzz(func(t *testing.T, script []byte) {
		v := &viewer{t: t}
		s := segmenter.New(joined(v.t, v.take))
		s.OnTally = v.books.take
		var video, audio int64
		for i := 0; i+3 <= len(script); i += 3 {
			step := int64(int8(script[i+1]))
			step *= max(step, -step) * 300
			var in input
			switch kind := script[i] % 7; kind {
			case 0, 1, 2, 3:
				video += step
				in = picture(i, [][]byte{nil, wide, narrow, nil}[kind], video+int64(int8(script[i+2]))*3000, video)
			case 4, 5:
				audio += step
				in = sound(i, kind-3, audio)
			default:
				require.NoError(t, s.Flush())
				continue
			}
			if s.Add(in.codec, in.Frame) != nil || script[i]/7%2 == 1 && s.Advance(script[i]/14%2 == 1) != nil {
				return
			}
		}
		require.NoError(t, s.Flush())
		v.books.requireBalanced(t)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(v.pictures))), len(v.pictures))
	})
}

// Whatever the bytes are, nothing panics or hangs, and every segment is well-formed.
func FuzzStream(f *testing.F) {
	var video, audio []mpegts.Frame
	for _, in := range (encoder{step: 45000, frames: 6, gop: 3, bFrames: 1}).inputs() {
		video, audio = append(video, in.Frame), append(audio, mpegts.Frame{PTS: in.DTS, DTS: in.DTS, Data: sound(0, 2, 0).Data})
	}
	f.Add(mpegts.Write(mpegts.H264, video, audio), uint8(100))
	f.Add(mpegts.Write(mpegts.HEVC, video, nil), uint8(187))
	f.Fuzz(func(t *testing.T, stream []byte, size uint8) {
		s := segmenter.New(joined(t, func(seg segment) error {
			info, err := mpegts.Scan(seg.Data)
			require.NoError(t, err)
			require.LessOrEqual(t, int(seg.LeadIn+seg.Frames), len(info.Video.Units))
			require.True(t, seg.DurationMs >= 1 && seg.DurationMs <= proof.MaxDurationMs, "%d ms", seg.DurationMs)
			return nil
		}))
		reader := mpegts.Reader{OnFrame: s.Add}
		for piece := range slices.Chunk(stream, 1+int(size)*7) {
			if _, err := reader.Write(piece); err != nil || size%2 == 0 && s.Advance(reader.PictureBegun()) != nil {
				break
			}
		}
		_, _ = reader.Flush(), s.Flush()
	})
}
