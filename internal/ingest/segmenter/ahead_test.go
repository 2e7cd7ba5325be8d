package segmenter_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// files cuts a stream before each keyframe, and returns where each piece ends.
func files(inputs []input) (ends []int) {
	for i, in := range inputs {
		if in.Key && numberOf(in.Frame) > 0 {
			ends = append(ends, i)
		}
	}
	return append(ends, len(inputs))
}

// upload adds a stream in files.
func upload(t require.TestingT, inputs []input) *viewer {
	v := &viewer{t: t}
	s := segmenter.New(joined(t, v.take))
	s.Expect(true, true)
	return v.upload(s, inputs)
}

func (v *viewer) upload(s *segmenter.Segmenter, inputs []input) *viewer {
	t, from := v.t, 0
	s.OnTally = v.books.take
	for _, end := range files(inputs) {
		var u segmenter.Upload
		for _, in := range inputs[from:end] {
			require.NoError(t, u.Add(in.codec, in.Frame))
		}
		require.NoError(t, s.AddUpload(&u, 0))
		from = end
	}
	v.books.requireBalanced(t)
	return v
}

// inFiles returns the first six files of a film.
func (f film) inFiles(bundle int, lead int64) []input {
	inputs := f.withSound(bundle, -lead*milli)
	return inputs[:files(inputs)[5]]
}

func requireAllOnce(t require.TestingT, v *viewer, inputs []input, name string) {
	pictures, sounds := v.played()
	for _, in := range inputs {
		if in.codec == mpegts.AAC {
			require.Len(t, sounds[numberOf(in.Frame)], 1, "sound %d, with %s", numberOf(in.Frame), name)
		} else {
			require.Len(t, pictures[numberOf(in.Frame)], 1, "picture %d, with %s", numberOf(in.Frame), name)
		}
	}
}

func TestAStrayAtTheEndOfAnUploadCostsNothing(t *testing.T) {
	t.Parallel()
	all := closedFilms(t)
	rapid.Check(t, func(t *rapid.T) {
		inputs := rapid.SampledFrom(all).Draw(t, "film").inFiles(rapid.SampledFrom([]int{1, 4, 16}).Draw(t, "sounds in a message"), rapid.Int64Range(0, 400).Draw(t, "lead"))
		by := rapid.SampledFrom([]int64{-3600_000, -3000, -500, 1000, 3000, 7000, 3600_000}).Draw(t, "ms") * milli
		what, at := rapid.SampledFrom([]string{"sound", "picture", "display time"}).Draw(t, "stray"), files(inputs)[2]
		for left := rapid.IntRange(1, 4).Draw(t, "from the end"); left > 0; {
			if at--; (inputs[at].codec == mpegts.AAC) == (what == "sound") {
				left--
			}
		}
		if inputs[at].move(by); what == "display time" {
			inputs[at].DTS = inputs[at].DTS.Add(-by)
		}
		v := upload(t, inputs)
		requireAllOnce(t, v, inputs, what)
		require.Zero(t, v.discontinuities)
	})
}

func TestAJumpNearTheEndOfAnUploadLosesNothing(t *testing.T) {
	t.Parallel()
	all := closedFilms(t)
	rapid.Check(t, func(t *rapid.T) {
		inputs := rapid.SampledFrom(all).Draw(t, "film").inFiles(rapid.SampledFrom([]int{1, 4, 16}).Draw(t, "sounds in a message"), rapid.Int64Range(0, 700).Draw(t, "lead"))
		by := rapid.SampledFrom([]int64{-3600_000, -3000, -500, 700, 1500, 3000, 7000, 3600_000}).Draw(t, "ms") * milli
		from := int64(inputs[files(inputs)[2]].DTS) + rapid.Int64Range(-900, 700).Draw(t, "ms after the end")*milli
		fault{kind: "jump", from: from, by: by}.strike(inputs, slices.Clone(inputs))
		v := upload(t, inputs)
		requireAllOnce(t, v, inputs, "a jump")
		require.LessOrEqual(t, v.discontinuities, 1)
	})
}

// misplacedByAPause uploads a film that pauses so many pictures before its second file ends. It returns those that are not shown at their time.
func misplacedByAPause(t *testing.T, f film, before int, length int64, m mixture) (misplaced []int) {
	key := numberOf(f.frames[files(f.frames)[1]].Frame)
	m.pauses = spans{{int64(key-before) * f.step / milli, length}}
	inputs, times := m.inputs(f)
	inputs = inputs[:files(inputs)[3]]
	v := upload(t, inputs)
	requireAllOnce(t, v, inputs, "a pause")
	require.Zero(t, v.discontinuities)
	pictures, _ := v.played()
	for n, shown := range pictures {
		if off := int64(shown[0].at) - times[n]; max(off, -off) > 2*milli {
			misplaced = append(misplaced, n)
		}
	}
	return misplaced
}

func TestAPauseThatBFramesAnnounceNearTheEndOfAnUploadMovesNoPicture(t *testing.T) {
	t.Parallel()
	for _, f := range closedFilms(t) {
		for before := 2; before < 10; before++ {
			for _, length := range []int64{300, 2400} {
				require.Empty(t, misplacedByAPause(t, f, before, length, mixture{bundle: 16, lag: 400}), "%d ms, %d pictures before the end, in %s", length, before, f.name)
			}
		}
	}
}

// The file is the same as one whose last display time strays, and believing that would take the time of the next file's pictures.
// So that picture alone is shown when the pause begins. See journal/bugs/timestamps/upload-ends-in-stray.md.
func TestAPauseBeforeTheLastPictureOfAnUploadMovesThatPictureAlone(t *testing.T) {
	t.Parallel()
	require.Equal(t, []int{119}, misplacedByAPause(t, shoot(t, 30, pyramid), 1, 1500, mixture{bundle: 1}))
}

// The file's sound reaches past the next keyframe, so the last picture must not be held for all of it.
func TestAPauseBetweenUploadsWhoseSoundIsSentAheadMovesNoPicture(t *testing.T) {
	t.Parallel()
	require.Empty(t, misplacedByAPause(t, shoot(t, 30, x264+"keyint=45:bframes=0"), 0, 1500, mixture{bundle: 1, lag: -300}), "a picture was moved")
}

// requireEachAtItsTime uploads a mixture, and demands every frame once, at its own time, with no picture of any rendition over another.
func (m mixture) requireEachAtItsTime(t *testing.T, f film) {
	name := fmt.Sprintf("%s, %+v", f.name, m)
	inputs, times := m.inputs(f)
	v := upload(t, inputs)
	requireAllOnce(t, v, inputs, name)
	pictures, sounds := v.played()
	for n, shown := range pictures {
		require.InDelta(t, times[n], int64(shown[0].at), 2*milli, "picture %d of %s", n, name)
	}
	for n, heard := range sounds {
		require.InDelta(t, filmStart+int64(n)*audioStep, int64(heard[0].at), 2*milli, "sound %d of %s", n, name)
	}
	var last mpegts.Time
	for _, seg := range v.segments {
		e, err := engine.Expect(engine.FFmpeg, &proof.Source{DurationMs: seg.DurationMs, LeadIn: seg.LeadIn, Frames: seg.Frames}, seg.Data)
		require.NoError(t, err)
		// The first files and the last may have no sound, and so may a pause whose sound is seconds late.
		if at := e.Times[0].Sub(filmStart); at > 8*second && at < 15*second && (m.lag < 1000 || m.pauses == nil) {
			require.False(t, seg.Discontinuity, name)
		}
		for _, slot := range e.Slots(proof.DefaultLadder()[0]) {
			require.Positive(t, slot.Time.Sub(last), name)
			last = slot.Time
		}
	}
}

func TestUploadsWhoseSoundIsSecondsAheadOrLateKeepTheirTimes(t *testing.T) {
	t.Parallel()
	for i, f := range films(t) {
		for k, lag := range []int64{-3000, -1200, 500, 3000} {
			plain := mixture{bundle: []int{1, 4, 16}[(i+k)%3], lag: lag}
			paused, muted := plain, plain
			paused.pauses, muted.mutes = spans{{9100, 3150}}, spans{{8000, 3400}}
			for _, m := range []mixture{plain, paused, muted} {
				m.requireEachAtItsTime(t, f)
			}
		}
	}
}

// The first file has no sound, and must be listed before any comes.
func TestUploadsWhoseSoundIsSecondsLateHaveOneDiscontinuityWhereItBegins(t *testing.T) {
	t.Parallel()
	inputs := shoot(t, 30, pyramid).inFiles(1, -3000)
	v := upload(t, inputs)
	v.requireEachAtItsStamp(inputs)
	v.requireDiscontinuityOnlyWhereSoundBegins()
	require.Equal(t, 1, v.discontinuities)
}

func TestUploadsWhoseSoundIsSentAheadAreEachListedWhole(t *testing.T) {
	t.Parallel()
	for _, film := range films(t) {
		for _, lead := range []int64{0, 450, 700, 1500} {
			v, inputs := &viewer{t: t}, film.withSound(1, -lead*milli)
			s, upload, frames := segmenter.New(joined(t, v.take)), new(segmenter.Upload), 0
			s.Expect(true, true)
			for i, in := range inputs {
				require.NoError(t, upload.Add(in.codec, in.Frame))
				if i+1 < len(inputs) && (!inputs[i+1].Key || numberOf(inputs[i+1].Frame) == 0) {
					continue
				}
				require.NoError(t, s.AddUpload(upload, 0))
				pictures, sounds := v.played()
				frames, upload = frames+upload.Len(), new(segmenter.Upload)
				require.Equal(t, frames, len(pictures)+len(sounds), "%s, with sound %d ms ahead", film.name, lead)
				if in.sent < filmStart+filmLength-3*second { // The last files have no sound left.
					require.Zero(t, v.discontinuities, "%s, with sound %d ms ahead", film.name, lead)
				}
			}
			require.InDelta(t, filmLength/milli, v.durationMs, 1)

			// No rendition repeats a picture where the next segment has its own.
			var shown []mpegts.Time
			for _, seg := range v.segments {
				e, err := engine.Expect(engine.FFmpeg, &proof.Source{DurationMs: seg.DurationMs, LeadIn: seg.LeadIn, Frames: seg.Frames}, seg.Data)
				require.NoError(t, err)
				for _, slot := range e.Slots(proof.DefaultLadder()[0]) {
					require.Equal(t, mpegts.Time(filmStart+int64(len(shown))*film.step), slot.Time)
					shown = append(shown, slot.Time)
				}
			}
		}
	}
}

// Forced keyframes catch up when a still screen begins to move, so one file has a single picture and a moment of sound.
func TestAnUploadOfOneSlideLeavesItsTimeToTheMotionAfterIt(t *testing.T) {
	t.Parallel()
	var inputs []input
	var times []int64
	for at := int64(0); at < 16*second; {
		var key []byte
		if at <= 12*second+second/30 || at%(2*second) == 0 {
			key = wide
		}
		in := picture(len(times), key, at, at)
		inputs, times = append(inputs, in), append(times, at)
		if inputs[len(inputs)-1].Key = key != nil; at < 12*second {
			at += 3 * second
		} else {
			at += second / 30
		}
	}
	for n := range 16 * second / audioStep {
		inputs = append(inputs, sound(n, 2, int64(n)*audioStep))
	}
	v := upload(t, inSendingOrder(inputs))
	pictures, _ := v.played()
	for n, at := range times {
		require.NotEmpty(t, pictures[n], "picture %d", n)
		require.InDelta(t, at, int64(pictures[n][0].at), 2*milli, "picture %d", n)
	}
	require.Zero(t, v.discontinuities)
}
