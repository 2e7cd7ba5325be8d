package segmenter_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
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

// Sound is sent with the pictures that are decoded then, and those are shown 3 s later. See journal/slides-taken-for-jumps.md.
func TestUploadsOfSlidesWithBFramesAndSoundMakeNoDiscontinuity(t *testing.T) {
	t.Parallel()
	const symptom = "the tracks changed"
	if knownbug.Fails(t, symptom) {
		return
	}
	inputs := slides(t, 45, "0", "-g 5").withSound(1, 0)
	inputs = inputs[:files(inputs)[2]]
	v := upload(t, inputs)
	requireAllOnce(t, v, inputs, "slides")
	require.Zero(t, v.discontinuities, symptom)
}
