package segmenter_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/media/mpegts"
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

// atTimes returns the film with each picture shown at its time. An encoder decodes at the times of the frames that it was given before.
func (f film) atTimes(times []int64) (inputs []input) {
	delay := int(f.frames[0].PTS.Sub(f.frames[0].DTS) / f.step)
	for i, in := range f.frames {
		if in.sent = times[max(i-delay, 0)] + int64(min(i-delay, 0))*f.step; i > 0 && in.Key && i > len(times)-200 {
			break
		}
		in.PTS, in.DTS = mpegts.Time(times[numberOf(in.Frame)]), mpegts.Time(in.sent)
		inputs = append(inputs, in)
	}
	return inputs
}

func TestNoFrameIsLostOrMisplacedAsTheRateChanges(t *testing.T) {
	t.Parallel()
	all := films(t)
	rapid.Check(t, func(t *rapid.T) {
		film := rapid.SampledFrom(all).Draw(t, "film")
		times := []int64{filmStart}
		for len(times) < len(film.frames) {
			step := second / rapid.SampledFrom([]int64{5, 10, 15, 24, 30, 40, 50, 60}).Draw(t, "rate")
			for range rapid.IntRange(1, 150).Draw(t, "frames") {
				times = append(times, times[len(times)-1]+step)
			}
		}
		inputs := film.atTimes(times[:len(film.frames)])
		frames := len(inputs)
		if end := inputs[frames-1].sent; rapid.Bool().Draw(t, "audio") {
			for n := 0; filmStart+int64(n)*audioStep < end; n++ {
				inputs = append(inputs, sound(n, 2, filmStart+int64(n)*audioStep))
			}
		}
		v := cutLive(t, inSendingOrder(inputs), drawPace(t))
		pictures, _ := v.played()
		require.Len(t, pictures, frames)
		for n, showings := range pictures {
			require.Equal(t, []showing{{0, mpegts.Time(times[n])}}, showings, "picture %d", n)
		}
		for _, seg := range v.segments {
			seg.requireWholeUnderCap(t)
		}
	})
}

func TestALongRunOfBFramesThatIsFastInPartLosesNoneToTheCap(t *testing.T) {
	film := shoot(t, 24, x264+"keyint=170:bframes=7")
	times := []int64{filmStart}
	for n := 1; n < len(film.frames); n++ {
		step := film.step
		if n == 65 {
			step = 8*film.step - 7*second/100
		} else if n > 65 && n <= 72 {
			step = second / 100
		}
		times = append(times, times[n-1]+step)
	}
	for _, seg := range cutLive(t, film.atTimes(times), always).segments {
		seg.requireWholeUnderCap(t)
	}
}

// playAt cuts a film whose pictures come at a usual step, but for some runs that have another.
func (f film) playAt(t *testing.T, usual int64, steps map[[2]int]int64) {
	times := []int64{filmStart}
	for n := 1; n < len(f.frames); n++ {
		step := usual
		for frames, other := range steps {
			if n >= frames[0] && n < frames[1] {
				step = other
			}
		}
		times = append(times, times[n-1]+step)
	}
	inputs := f.atTimes(times)
	for n, end := 0, inputs[len(inputs)-1].sent; filmStart+int64(n)*audioStep < end; n++ {
		inputs = append(inputs, message(n, 1, 0))
	}
	for _, seg := range cutDeclared(t, inSendingOrder(inputs), always).segments {
		seg.requireWholeUnderCap(t)
	}
}

func TestAFastRunOfBFramesAtACutOrAfterAPauseLosesNoneToTheCap(t *testing.T) {
	t.Parallel()
	film := shoot(t, 24, x264+"keyint=170:bframes=7")
	for from := 41; from < 60; from++ {
		film.playAt(t, film.step, map[[2]int]int64{{from, from + 16}: second / 200})
		for _, pause := range []int64{3 * second, 4 * second, 4500 * milli} {
			film.playAt(t, film.step, map[[2]int]int64{{from, from + 1}: pause, {from + 1, from + 16}: second / 120})
		}
	}
}

func TestBurstsOfFastFramesLoseNoneToTheCapWhereverTheSoundIs(t *testing.T) {
	t.Parallel()
	all := append(films(t), shoot(t, 30, x264+"keyint=100:bframes=16"))
	rapid.Check(t, func(t *rapid.T) {
		film, usual := rapid.SampledFrom(all).Draw(t, "film"), second/rapid.SampledFrom([]int64{15, 24, 30}).Draw(t, "rate")
		times := []int64{filmStart}
		add := func(frames int, step int64) {
			for range frames {
				times = append(times, times[len(times)-1]+step)
			}
		}
		for len(times) < len(film.frames) {
			add(rapid.IntRange(20, 70).Draw(t, "steady frames"), usual)
			fast, step := rapid.IntRange(3, 20).Draw(t, "fast frames"), second/rapid.SampledFrom([]int64{60, 100, 200}).Draw(t, "fast rate")
			if rapid.Bool().Draw(t, "as long as steady ones") {
				add(1, usual+int64(min(fast, 7))*(usual-step))
			}
			add(fast, step)
		}
		inputs := film.atTimes(times[:len(film.frames)])
		frames, bundle := len(inputs), rapid.SampledFrom([]int{1, 16, 40}).Draw(t, "sounds in a message")
		for n, end := 0, inputs[frames-1].sent; filmStart+int64(n)*audioStep < end; n += bundle {
			inputs = append(inputs, message(n, bundle, 0))
		}
		v := cutDeclared(t, inSendingOrder(inputs), always)
		pictures, _ := v.played()
		for n := range frames {
			require.Equal(t, []showing{{0, mpegts.Time(times[n])}}, pictures[n], "picture %d", n)
		}
		for _, seg := range v.segments {
			seg.requireWholeUnderCap(t)
		}
	})
}

// requireWholeUnderCap demands that a segment whose header is within the default cap loses no frame to it.
func (seg segment) requireWholeUnderCap(t require.TestingT) {
	capped := proof.DefaultLadder()[2]
	e, err := engine.Expect(engine.FFmpeg, &proof.Source{DurationMs: seg.DurationMs, LeadIn: seg.LeadIn, Frames: seg.Frames, FrameRate: seg.FrameRate}, seg.Data)
	if require.NoError(t, err); capped.FrameStep(seg.FrameRate) == 1 {
		require.Len(t, e.Frames(capped), int(seg.Frames), "the cap dropped a frame, at %d in 1,000 s", seg.FrameRate)
	}
}

func TestMotionAfterASlideShowKeepsItsTimes(t *testing.T) {
	t.Parallel()
	film := shoot(t, 30, x264+"keyint=45:bframes=0")
	for slides := 4; slides < 12; slides++ {
		times := []int64{filmStart}
		for n := 1; n < len(film.frames); n++ {
			if times = append(times, times[n-1]+film.step); n < slides {
				times[n] += 2 * second / 3
			}
		}
		inputs := film.atTimes(times)
		for n, end := 0, inputs[len(inputs)-1].sent; filmStart+int64(n)*audioStep < end; n++ {
			inputs = append(inputs, sound(n, 2, filmStart+int64(n)*audioStep))
		}
		pictures, _ := cutDeclared(t, inSendingOrder(inputs), always).played()
		for n := slides; n < 300; n++ {
			require.Equal(t, []showing{{0, mpegts.Time(times[n])}}, pictures[n], "picture %d, after %d slides", n, slides)
		}
	}
}
