package segmenter_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// slides is a shared screen with B-frames. It has one picture in so many of 30 a second, and all of them while it moves.
func slides(t *testing.T, every int, moves, keyframes string) film {
	return shoot(t, 30, fmt.Sprintf("-vf select='not(mod(n,%d))+%s' -fps_mode passthrough %s %sbframes=3", every, moves, keyframes, x264))
}

const everyTwoSeconds = "-force_key_frames expr:gte(t,n_forced*2)"

// playSilent sends a film with no sound, live and in files, and demands each picture once, at its own time.
func playSilent(t *testing.T, f film) (discontinuities int) {
	uploaded := &viewer{t: t}
	uploaded.upload(segmenter.New(joined(t, uploaded.take)), f.frames)
	for _, v := range []*viewer{cutLive(t, f.frames, always), uploaded} {
		requireAllOnce(t, v, f.frames, f.name)
		pictures, _ := v.played()
		for _, in := range f.frames {
			require.InDelta(t, int64(in.PTS), int64(pictures[numberOf(in.Frame)][0].at), 2*milli, "picture %d of %s", numberOf(in.Frame), f.name)
		}
		discontinuities += v.discontinuities
	}
	return discontinuities
}

func TestVideoWithBFramesThatThinsOutIsNoJumpOfTheClock(t *testing.T) {
	t.Parallel()
	for _, keyframes := range []string{everyTwoSeconds, "-g 60"} {
		require.Zero(t, playSilent(t, slides(t, 30, "between(t,9.5,16)", keyframes)), keyframes)
	}
}

// With no sound, each long step is a leap of all tracks, and so may make a discontinuity.
func TestSlidesWithBFramesLeaveTheMotionAfterThemAtItsTime(t *testing.T) {
	t.Parallel()
	playSilent(t, slides(t, 90, "between(t,12,16)", "-g 60"))
	playSilent(t, slides(t, 150, "between(t,11,16)", everyTwoSeconds))
}

func TestUploadsOfOneSilentSlideEachMakeNoDiscontinuity(t *testing.T) {
	t.Parallel()
	require.Zero(t, playSilent(t, slides(t, 60, "0", everyTwoSeconds)))
}

// An encoder's lookahead keeps slow pictures until after their sound, so the sound does not show where they belong.
func TestVideoWithBFramesThatThinsOutBehindItsSoundIsNoJumpOfTheClock(t *testing.T) {
	t.Parallel()
	inputs := slides(t, 60, "between(t,12.5,16)", everyTwoSeconds).withSound(1, -1500*milli)
	v := cutDeclared(t, inputs, always)
	require.Zero(t, v.discontinuities)
	require.InDelta(t, filmLength/milli, v.durationMs, 1)
}

func TestUploadsOfSlowVideoWithSoundAreEachOneSegment(t *testing.T) {
	t.Parallel()
	for _, bFrames := range []string{"bframes=0", "bframes=3"} {
		inputs := shoot(t, 1, x264+"keyint=2:"+bFrames).withSound(16, 0)
		v := upload(t, inputs[:files(inputs)[9]])
		require.Zero(t, v.discontinuities)
		for _, seg := range v.segments[2:] { // The first file has less sound than pictures.
			require.Equal(t, []uint32{2000, 2, 0}, []uint32{seg.DurationMs, seg.Frames, seg.LeadIn}, bFrames)
		}
	}
}

func TestUploadsOfAScreenThatMovesNowAndThenKeepBothTracks(t *testing.T) {
	t.Parallel()
	for _, keyframes := range []string{everyTwoSeconds, "-g 60", "-g 5"} {
		inputs := slides(t, 30, "between(t,3.4,5.7)+between(t,8.4,9.3)+between(t,14.5,16.1)+between(t,21.4,22.9)", keyframes).withSound(1, 0)
		for _, seg := range upload(t, inputs).segments[3:] { // The first file may have two with no sound.
			require.False(t, seg.Discontinuity, keyframes)
		}
	}
}

func TestUploadedMotionThatBeginsALittleBeforeTheNextSlideIsDueKeepsItsTimes(t *testing.T) {
	t.Parallel()
	scene := "eq(mod(n,240),0)+eq(mod(n,240),45)+eq(mod(n,240),90)+gte(mod(n,240),121)"
	f := shoot(t, 30, fmt.Sprintf("-vf select='%s' -fps_mode passthrough %s %sbframes=0", scene, everyTwoSeconds, x264))
	pictures, _ := upload(t, f.withSound(8, 0)).played()
	for _, in := range f.frames {
		require.InDelta(t, int64(in.PTS), int64(pictures[numberOf(in.Frame)][0].at), 2*milli, "picture %d", numberOf(in.Frame))
	}
}

// A muxer holds the sound back until the next picture, so each slide comes after a stall.
func TestAStallBeforeEachSlideMakesNoDiscontinuity(t *testing.T) {
	t.Parallel()
	inputs := shoot(t, 30, "-vf select='not(mod(n,90))' -fps_mode passthrough "+x264+"keyint=1").withSound(1, 0)
	v := &viewer{t: t}
	s := segmenter.New(joined(t, v.take))
	s.Expect(true, true)
	for _, in := range inputs {
		require.NoError(t, s.Add(in.codec, in.Frame))
		if in.codec != mpegts.AAC && numberOf(in.Frame) > 0 {
			require.NoError(t, s.Interrupt())
		}
	}
	require.NoError(t, s.Flush())
	requireAllOnce(t, v, slices.DeleteFunc(inputs, func(in input) bool { return in.codec != mpegts.AAC }), "slides")
	require.Zero(t, v.discontinuities)
	require.InDelta(t, filmLength/milli, v.durationMs, 30)
}

// Sound is sent with the pictures that are decoded then, and those are shown 3 s later.
func TestUploadsOfSlidesWithBFramesAndSoundMakeNoDiscontinuity(t *testing.T) {
	t.Parallel()
	inputs := slides(t, 45, "0", "-g 5").withSound(1, 0)
	inputs = inputs[:files(inputs)[2]]
	v := upload(t, inputs)
	v.requireEachAtItsStamp(inputs)
	require.Zero(t, v.discontinuities)
}

// requireEachAtItsStamp demands that every frame is played, and first at the time that its sender gave it.
func (v *viewer) requireEachAtItsStamp(inputs []input) {
	sent, played := v.sentAndPlayed(inputs)
	require.Equal(v.t, sent, played)
	pictures, sounds := v.played()
	for _, in := range inputs {
		if n := numberOf(in.Frame); in.codec != mpegts.AAC {
			require.InDelta(v.t, int64(in.PTS), int64(pictures[n][0].at), 2*milli, "picture %d", n)
		} else {
			require.Equal(v.t, []showing{{sounds[n][0].timeline, filmStart + mpegts.Time(n)*audioStep}}, sounds[n], "sound %d", n)
		}
	}
}

// requireDiscontinuityOnlyWhereSoundBegins demands one at the first segment with sound, unless that is the first of all, and no other.
func (v *viewer) requireDiscontinuityOnlyWhereSoundBegins() {
	first := slices.IndexFunc(v.segments, func(seg segment) bool {
		info, _ := mpegts.Scan(seg.Data)
		return len(info.Audio.Units) > 0
	})
	for i, seg := range v.segments {
		require.Equal(v.t, i == first && i > 0, seg.Discontinuity, "segment %d, when the sound begins in %d", i, first)
	}
}

// uploadSlides demands each frame at its time, of slides whose intervals are drawn from a range, in thirtieths of a second.
func uploadSlides(t *testing.T, least, most int, check func(*viewer)) {
	clips := []film{shoot(t, 30, x264+"keyint=2:bframes=0"), shoot(t, 30, x264+"keyint=3:bframes=0"), shoot(t, 30, x264+"keyint=5:bframes=3")}
	rapid.Check(t, func(t *rapid.T) {
		f, times := rapid.SampledFrom(clips).Draw(t, "film"), []int64{filmStart}
		for len(times) < len(f.frames) {
			times = append(times, times[len(times)-1]+f.step*int64(rapid.IntRange(least, most).Draw(t, "interval")))
			if times[len(times)-1] > filmStart+2*filmLength {
				times = append(times, slices.Repeat(times[len(times)-1:], len(f.frames)-len(times))...)
			}
		}
		f.frames = f.atTimes(times)
		f.frames = f.frames[:slices.IndexFunc(f.frames, func(in input) bool { return in.Key && in.PTS > filmStart+filmLength-15*second })]
		inputs := f.withSound(rapid.SampledFrom([]int{1, 16}).Draw(t, "sounds in a message"), 0)
		inputs = slices.DeleteFunc(inputs, func(in input) bool { return in.sent > f.frames[len(f.frames)-1].sent+second })
		v := upload(t, inputs)
		v.requireEachAtItsStamp(inputs)
		check(v)
	})
}

func TestUploadedSlidesThatComeAtUnevenTimesAreEachShownAtTheirTime(t *testing.T) {
	t.Parallel()
	uploadSlides(t, 10, 90, func(v *viewer) {
		// A file's last slide is given time by guess. One that comes over 0.5 s sooner keeps its own, after a discontinuity.
		var end mpegts.Time
		for _, seg := range v.segments {
			first := displayTimes(v.t, seg.Data)[seg.LeadIn]
			require.True(v.t, !seg.Discontinuity || end.Sub(first) > 0, "a discontinuity at %d ms", first.Sub(filmStart)/milli)
			if seg.Discontinuity || end == 0 {
				end = first
			}
			end = end.Add(int64(seg.DurationMs) * milli)
		}
	})
}

func TestUploadsOfAboutAPictureASecondEndWithNoDiscontinuity(t *testing.T) {
	t.Parallel()
	uploadSlides(t, 26, 34, (*viewer).requireDiscontinuityOnlyWhereSoundBegins)
}
