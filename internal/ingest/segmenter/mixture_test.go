package segmenter_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A mixture is a film whose tracks pause and come in clumps while its clock jumps. Times are in ms from its start, by the true clock.
type mixture struct {
	film, bundle int
	lag          int64
	// Each is a time, and a length or a step.
	pauses, mutes, jumps   [][2]int64
	videoClump, audioClump int64
	// silent says that both tracks pause at once, which is a leap.
	silent bool
}

// inputs returns the stream, and when each picture is truly shown.
func (m mixture) inputs(f film) (inputs []input, times []int64) {
	for at, pauses := int64(filmStart), m.pauses; len(times) < len(f.frames); at += f.step {
		if len(pauses) > 0 && at >= filmStart+pauses[0][0]*milli {
			at, pauses = at+pauses[0][1]*milli, pauses[1:]
		}
		times = append(times, at)
	}
	inputs = f.atTimes(times)
	end := inputs[len(inputs)-1].sent
	for n := 0; filmStart+int64(n+m.bundle)*audioStep <= end; n += m.bundle {
		at := int64(n) * audioStep / milli
		if !slices.ContainsFunc(m.mutes, func(mute [2]int64) bool { return at >= mute[0] && at < mute[0]+mute[1] }) {
			inputs = append(inputs, message(n, m.bundle, m.lag*milli))
		}
	}
	for i := range inputs {
		in, at, clump := &inputs[i], int64(inputs[i].DTS), m.videoClump*milli
		if in.codec == mpegts.AAC {
			clump = m.audioClump * milli
		}
		if clump > 0 {
			in.sent = (in.sent + clump - 1) / clump * clump
		}
		for _, jump := range m.jumps {
			if at >= filmStart+jump[0]*milli {
				in.move(jump[1] * milli)
			}
		}
	}
	return inSendingOrder(inputs), times
}

// play demands every frame once, no discontinuity but those of the jumps, and sound in sync from the keyframe after each.
func (m mixture) play(t *testing.T, films []film) {
	f, name := films[m.film], fmt.Sprintf("%+v", m)
	inputs, times := m.inputs(f)
	v := cutDeclared(t, inputs, always)
	pictures, sounds := v.played()
	leaps := len(m.jumps)
	if m.silent {
		leaps++
	}
	require.LessOrEqual(t, v.discontinuities, leaps, name)
	for _, in := range inputs {
		for i := 0; in.codec == mpegts.AAC && i < m.bundle; i++ {
			n := numberOf(in.Frame) - i
			require.Len(t, sounds[n], 1, "sound was lost at %d ms of %s", int64(n)*audioStep/milli, name)
		}
	}
	for _, in := range inputs {
		if n := numberOf(in.Frame); in.codec != mpegts.AAC {
			require.Len(t, pictures[n], 1, "a picture was lost at %d ms of %s", (times[n]-filmStart)/milli, name)
		}
	}
	for n, shown := range pictures {
		// The film's own times do not count its pauses.
		unsettled := slices.ContainsFunc(m.jumps, func(jump [2]int64) bool {
			next, _ := slices.BinarySearch(times, filmStart+jump[0]*milli)
			at, from := filmStart+int64(n)*f.step, filmStart+int64(next)*f.step
			return at > from-second && at < f.keyAfter(from+second)
		})
		at := times[n] - filmStart
		if k := int((at + audioStep - 1) / audioStep); !unsettled && len(sounds[k]) > 0 && sounds[k][0].timeline == shown[0].timeline {
			require.InDelta(t, int64(k)*audioStep-at, sounds[k][0].at.Sub(shown[0].at), 40*milli, "the sync at %d ms of %s", at/milli, name)
		}
	}
}

type spans = [][2]int64

func TestAJumpInOrNearAPauseOrAMuteLosesNothing(t *testing.T) {
	t.Parallel()
	all := films(t)
	for film := range all {
		for i, at := range []int64{3500, 5000, 9000, 9700, 10_400} {
			for k, by := range []int64{-3600_000, -4000, -700, 3600_000} {
				m := mixture{film: film, bundle: []int{1, 4, 16}[(i+k)%3], lag: []int64{-200, 0, 400}[(film+k)%3], jumps: spans{{at, by}}}
				paused, muted := m, m
				paused.pauses, muted.mutes = spans{{4000, 6000}}, spans{{4000, 6000}}
				paused.play(t, all)
				muted.play(t, all)
			}
		}
	}
}

func TestMixturesOfPausesClumpsMutesAndJumpsLoseNothing(t *testing.T) {
	t.Parallel()
	all := films(t)
	for name, m := range map[string]mixture{
		"late sound has yet to come to a leap":         {film: 2, bundle: 4, lag: 373, audioClump: 1417, jumps: spans{{7657, 7704}}},
		"a step back is as long as an earlier pause":   {film: 4, bundle: 16, lag: 110, pauses: spans{{7566, 743}}, jumps: spans{{9551, -750}}},
		"a pause hides a step back":                    {film: 2, bundle: 16, lag: -251, pauses: spans{{8150, 10_927}}, jumps: spans{{18_865, -3999}}},
		"a pause hides a small step back":              {film: 0, bundle: 1, lag: 296, audioClump: 1631, pauses: spans{{7266, 1259}}, jumps: spans{{8454, -366}}},
		"the sound jumps twice in one pause":           {film: 4, bundle: 16, lag: 59, pauses: spans{{14_226, 7939}}, jumps: spans{{15_389, -8152}, {20_449, 949}}},
		"a short pause ends in a jump":                 {film: 4, bundle: 4, lag: 390, pauses: spans{{7424, 800}}, jumps: spans{{8100, 3600_000}}},
		"B-frames announce a short pause, and jump":    {film: 0, bundle: 1, lag: 168, audioClump: 1383, pauses: spans{{6625, 682}}, jumps: spans{{7213, -6281}}},
		"a mute is as long as the jump before it":      {film: 4, bundle: 1, pauses: spans{{6000, 9000}}, mutes: spans{{11_000, 1100}}, jumps: spans{{8000, -1040}}},
		"a mute ends just before a jump":               {film: 0, bundle: 4, lag: -22, audioClump: 481, mutes: spans{{2289, 210}}, jumps: spans{{2953, -532}}},
		"a pause ends just before a jump":              {film: 4, bundle: 1, lag: 132, videoClump: 787, pauses: spans{{6800, 6555}}, jumps: spans{{13_523, -327}}},
		"the sound leaps over announced pictures":      {film: 0, bundle: 1, lag: -195, pauses: spans{{7700, 11_351}}, jumps: spans{{14_839, 4606}}},
		"a jump comes just before an open GOP":         {film: 3, bundle: 4, lag: 433, jumps: spans{{3000, -7015}, {9303, -3600_000}}},
		"a leap comes before the mute of tardy sound":  {film: 2, bundle: 16, lag: 64, audioClump: 188, pauses: spans{{6357, 5689}}, mutes: spans{{11_459, 8327}}, jumps: spans{{9769, 4778}}},
		"the clock jumps between two clumps of sound":  {film: 0, bundle: 16, lag: 126, audioClump: 1344, mutes: spans{{3597, 5710}}, jumps: spans{{10_199, -931}}},
		"a mute hides a step back that is unproven":    {film: 1, bundle: 1, lag: -226, mutes: spans{{4182, 3256}}, jumps: spans{{7185, -1448}}},
		"the sound returns first from a pause of both": {film: 0, bundle: 4, lag: -75, videoClump: 735, pauses: spans{{7766, 10_714}}, mutes: spans{{10_051, 5487}}, silent: true},
	} {
		t.Run(name, func(t *testing.T) { m.play(t, all) })
	}
}

// The pictures that end the pause were stamped before the leap, so their time passes before their B-frames come.
func TestAShortLeapInAPauseAmongBFramesLosesNoPicture(t *testing.T) {
	t.Parallel()
	all := films(t)
	mixture{film: 2, bundle: 4, lag: -131, pauses: spans{{3783, 11_486}}, jumps: spans{{6318, 3312}}}.play(t, all)
	mixture{film: 0, bundle: 4, lag: 92, pauses: spans{{7132, 11_455}}, jumps: spans{{11_529, 1726}}}.play(t, all)
	mixture{film: 3, bundle: 4, lag: -132, videoClump: 471, pauses: spans{{5718, 3559}}, jumps: spans{{6771, 1117}}}.play(t, all)
	mixture{film: 0, bundle: 16, lag: 460, pauses: spans{{2275, 6811}}, mutes: spans{{2830, 5535}}, jumps: spans{{5886, 750}}, silent: true}.play(t, all)
}

// Only the pictures that announced the end of the pause show the jump.
func TestAStepBackWhileBothTracksPauseLosesNoSound(t *testing.T) {
	t.Parallel()
	mixture{film: 2, bundle: 1, lag: 482, videoClump: 1107, pauses: spans{{4900, 7246}}, mutes: spans{{9565, 3292}}, jumps: spans{{11_473, -5159}}, silent: true}.play(t, films(t))
}

// The video's step has its own pause in it, so only the sound can measure the jump.
func TestAJumpAsAShortPauseEndsLosesNoSound(t *testing.T) {
	t.Parallel()
	all := films(t)
	mixture{film: 1, bundle: 4, lag: 405, pauses: spans{{4057, 100}}, jumps: spans{{4179, 3600_000}}}.play(t, all)
	mixture{film: 4, bundle: 16, lag: 447, pauses: spans{{5108, 312}}, jumps: spans{{5129, -11_934}}}.play(t, all)
	mixture{film: 4, bundle: 1, lag: -164, pauses: spans{{2405, 428}}, jumps: spans{{2410, -779}}}.play(t, all)
}

// The video's timestamps show no step at all.
func TestAStepBackAsLongAsItsPauseLosesNoSound(t *testing.T) {
	t.Parallel()
	all := films(t)
	mixture{film: 5, bundle: 1, lag: 302, pauses: spans{{2497, 780}}, jumps: spans{{2761, -813}}}.play(t, all)
	mixture{film: 1, bundle: 16, lag: 315, pauses: spans{{7244, 811}}, jumps: spans{{7951, -895}}}.play(t, all)
}

func TestAJumpBeforeTheFirstSoundHasComeLosesNoSound(t *testing.T) {
	t.Parallel()
	all := films(t)
	for film := range all {
		for i, by := range []int64{-3600_000, -4683, -917, 3600_000} {
			mixture{film: film, bundle: []int{1, 4, 16}[(film+i)%3], lag: 450, jumps: spans{{350, by}}}.play(t, all)
		}
	}
}

// The leap looks like a pause of both tracks, through which the sound has had time to come.
func TestALeapSoonAfterAMuteLosesNoLateSound(t *testing.T) {
	t.Parallel()
	mixture{film: 0, bundle: 1, lag: 499, mutes: spans{{6456, 2415}}, jumps: spans{{9156, 5381}}}.play(t, films(t))
}

// The sound returns before the video has shown the step, and seems only late.
func TestAStepBackAsAMuteEndsLosesNoSound(t *testing.T) {
	t.Parallel()
	mixture{film: 3, bundle: 1, lag: -214, mutes: spans{{5183, 3261}}, jumps: spans{{8375, -950}}}.play(t, films(t))
}

// The sound's steps look like a stray, and the video's like a pause.
func TestAfterThreeJumpsWithinASecondTheSoundIsInSync(t *testing.T) {
	t.Parallel()
	mixture{film: 5, bundle: 16, lag: -178, jumps: spans{{7604, 10_110}, {7885, 6832}, {8185, -6725}}}.play(t, films(t))
}

// The video's first frame looks like a stray, and the sound then seems to step back alone.
func TestAStepBackAfterTheFirstFrameLosesNoSound(t *testing.T) {
	t.Parallel()
	mixture{film: 4, bundle: 4, lag: -17, jumps: spans{{14, -1038}}}.play(t, films(t))
}

// The video shows no step, so it must wait to see whether the sound's is real.
func TestSoundIsInSyncSoonAfterAStepBackThatAPauseHides(t *testing.T) {
	t.Parallel()
	all := films(t)
	mixture{film: 2, bundle: 16, lag: 411, pauses: spans{{4580, 431}}, jumps: spans{{4845, -438}}}.play(t, all)
	mixture{film: 4, bundle: 4, lag: 350, pauses: spans{{4924, 289}}, jumps: spans{{5046, -426}}}.play(t, all)
}

// The pictures that were to end the pause have times that the clock leaps over.
func TestALeapAsAPauseBeginsMakesOneDiscontinuity(t *testing.T) {
	t.Parallel()
	all := films(t)
	mixture{film: 2, bundle: 16, lag: 1, pauses: spans{{5356, 5443}}, jumps: spans{{5248, 6016}}}.play(t, all)
	mixture{film: 3, bundle: 16, lag: -100, pauses: spans{{4681, 4690}}, jumps: spans{{5024, 6529}}}.play(t, all)
}
