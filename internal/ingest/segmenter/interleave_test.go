package segmenter_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// requireBothTracks demands that each segment has sound near its first picture, and that none breaks the timeline.
func (v *viewer) requireBothTracks() {
	require.Zero(v.t, v.discontinuities)
	for i, seg := range v.segments[:len(v.segments)-1] {
		info, _ := mpegts.Scan(seg.Data)
		require.True(v.t, seg.Frames > 0 && len(info.Audio.Units) > 0, "the tracks of segment %d", i)
		require.InDelta(v.t, 0, displayTimes(v.t, seg.Data)[seg.LeadIn].Sub(info.Audio.Units[0].PTS), 1.5*second, "segment %d", i)
	}
}

func TestHowTracksArriveChangesNothingThatIsPlayed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := drawEncoder(t)
		e.audio, e.audioLag = true, 0
		inputs, late := e.inputs(), rapid.SampledFrom([]mpegts.Codec{mpegts.H264, mpegts.AAC}).Draw(t, "late track")
		lag, clump := rapid.Int64Range(0, 3*second/2).Draw(t, "lag"), rapid.Int64Range(1, 2*second).Draw(t, "clump")
		for i, in := range inputs {
			if in.codec == late {
				inputs[i].sent = e.origin + lag + (in.sent-e.origin+clump-1)/clump*clump
			}
		}
		bySending(inputs)
		v := cutDeclared(t, inputs, drawPace(t))
		require.Equal(t, upTo(e.frames), v.pictures)
		require.Equal(t, upTo(sounds(inputs)), v.sounds)
		require.InDelta(t, int64(e.frames)*e.step/90, v.durationMs, 1)
		v.requireBothTracks()
	})
}

func TestAMuteKeepsItsTrackAndTheSoundReturnsOnTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := drawEncoder(t)
		e.audio, e.audioLag = true, e.audioLag/3
		from := rapid.IntRange(1, 200).Draw(t, "first muted frame")
		to := from + rapid.IntRange(1, 700).Draw(t, "muted frames")
		inputs := slices.DeleteFunc(e.inputs(), func(in input) bool {
			return in.codec == mpegts.AAC && numberOf(in.Frame) >= from && numberOf(in.Frame) < to
		})
		v := cutDeclared(t, inputs, drawPace(t))
		require.Equal(t, upTo(e.frames), v.pictures)
		require.Len(t, v.sounds, sounds(inputs))
		v.requireBothTracks()
		var moved int64
		for _, seg := range v.segments {
			info, _ := mpegts.Scan(seg.Data)
			if pictures := info.Video.Frames(); seg.Discontinuity { // It follows a wrap, which may move both tracks on.
				last := pictures[len(pictures)-1]
				moved = last.PTS.Sub(mpegts.Time(0).Add(e.origin + int64(numberOf(last))*e.step))
				require.InDelta(t, second/4, moved, second/4)
			}
			for _, f := range slices.DeleteFunc(info.Audio.Frames(), isSilence) {
				require.Equal(t, mpegts.Time(0).Add(e.origin+moved+int64(numberOf(f))*audioStep), f.PTS)
			}
		}
	})
}

func TestHalfAFrameASecondIsDeclared(t *testing.T) {
	for step, want := range map[int64]uint32{7200: 12_500, 12_000: 7500, 3003: 30_000, 6006: 15_000} {
		for _, seg := range cutLive(t, encoder{step: step, frames: 200, gop: 25}.inputs(), always).segments {
			require.Equal(t, want, seg.FrameRate)
		}
	}
}

func TestAPauseDelaysItsSegmentByLessThanAPlayerHasInHand(t *testing.T) {
	for frames := 241; frames < 300; frames += 7 {
		v := &viewer{t: t}
		s := segmenter.New(joined(t, v.take))
		for _, in := range (encoder{step: 3000, frames: 420, gop: 60, audio: true}).inputs() {
			if in.codec == mpegts.AAC || numberOf(in.Frame) < frames {
				require.NoError(t, errors.Join(s.Add(in.codec, in.Frame), s.Advance(true)))
			}
			require.Less(t, in.sent/90-v.durationMs, int64(2000+1400), "the video stopped after %d frames", frames)
		}
	}
}

func TestATrackThatComesTooLateIsNamedAndAPauseIsNot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		track, paused := rapid.SampledFrom([]mpegts.Codec{mpegts.H264, mpegts.AAC}).Draw(t, "track"), rapid.Bool().Draw(t, "paused")
		from := rapid.Int64Range(6*second, 8*second).Draw(t, "from")
		to := from + rapid.Int64Range(3*second, 7*second).Draw(t, "length")
		inputs := encoder{step: 3000, frames: 540, gop: 1, audio: true}.inputs()
		held := func(in input) bool { return in.codec == track && in.sent >= from && in.sent < to }
		for i, in := range inputs {
			if held(in) && !paused {
				inputs[i].sent = to
			}
		}
		inputs = slices.DeleteFunc(inputs, held)
		bySending(inputs)
		var named []bool
		s := segmenter.New(func(segmenter.Chunk) error { return nil })
		s.OnLate = func(audio bool) { named = append(named, audio) }
		for _, in := range inputs {
			require.NoError(t, errors.Join(s.Add(in.codec, in.Frame), s.Advance(true)))
		}
		if paused {
			require.Empty(t, named)
		} else {
			require.Equal(t, []bool{track == mpegts.AAC}, named)
		}
	})
}

// lateFrom returns a stream in which a track sends nothing for a time, and then all that it has kept.
func lateFrom(e encoder, track mpegts.Codec, from, length int64) []input {
	inputs := e.inputs()
	for i, in := range inputs {
		if in.codec == track && in.sent >= from && in.sent < from+length {
			inputs[i].sent = from + length
		}
	}
	return inSendingOrder(inputs)
}

func TestAfterVideoThatCameTooLateTheSoundIsInSync(t *testing.T) {
	for _, length := range []int64{4 * second, 7 * second, 12 * second} {
		const frames = 3600
		v := cutDeclared(t, lateFrom(encoder{step: 750, frames: frames, gop: 120, audio: true}, mpegts.H264, 6*second, length), always)
		pictures, sounds := v.played()
		require.Len(t, sounds, 30*second/audioStep+1)
		require.Zero(t, sounds[1350][0].at.Sub(pictures[3456][0].at), "at 28.8 s, after video was %d s late", length/second)
	}
}

// The sound has had the time of the first pictures, which are shown after it.
func TestAKeyframeThatComesLateInANewSizeKeepsTheFramesAfterIt(t *testing.T) {
	for _, live := range []bool{false, true} {
		inputs := lateFrom(encoder{step: 3000, frames: 480, gop: 180, bFrames: 3, audio: true}, mpegts.H264, 6*second-3000, 5*second)
		for i, in := range inputs {
			if n := numberOf(in.Frame); in.codec != mpegts.AAC && n > 0 && n%180 == 0 {
				inputs[i].Data = picture(n, narrow, 0, 0).Data
			}
		}
		v := cutDeclared(t, inputs, func(int) bool { return live })
		require.Equal(t, upTo(480), slices.Sorted(slices.Values(v.pictures)))
	}
}

func TestSoundThatHasBeenLateBeforeIsAwaitedThoughItWasMutedSince(t *testing.T) {
	inputs := lateFrom(encoder{step: 3000, frames: 900, gop: 60, audio: true}, mpegts.AAC, 7*second, 4*second)
	inputs = slices.DeleteFunc(inputs, func(in input) bool { return in.codec == mpegts.AAC && in.sent >= 13*second && in.sent < 14*second })
	for i, in := range inputs {
		if in.codec == mpegts.AAC && in.sent >= 18*second && in.sent < 22*second {
			inputs[i].sent = 22 * second
		}
	}
	_, sounds := cutDeclared(t, inSendingOrder(inputs), always).played()
	for n := 14 * second / audioStep; n+1 < 30*second/audioStep; n++ {
		require.Len(t, sounds[n+1], 1, "the sound at %d ms", n*audioStep/milli)
	}
}

// Silence has been listed for the sound's time, so it cannot be both kept and in sync. It is kept, and the picture waits for it.
func TestATracksFirstLongLatenessLosesNoFrame(t *testing.T) {
	inputs := lateFrom(encoder{step: 3000, frames: 540, gop: 60, audio: true}, mpegts.AAC, 7*second, 4*second)
	v := cutDeclared(t, inputs, always)
	require.Equal(t, upTo(sounds(inputs)), v.sounds)
	require.Equal(t, upTo(540), v.pictures)
	require.Zero(t, v.discontinuities)
	require.LessOrEqual(t, v.durationMs, int64(18_000+4000))
	pictures, sounds := v.played()
	require.Zero(t, sounds[600][0].at.Sub(pictures[384][0].at), "the sync at 12.8 s")
}

// What the stream gains by each lateness counts against its limit on running ahead of real time, which is a tenth.
func TestSoundThatIsLateAgainAndAgainAddsLessThanATenthToTheStream(t *testing.T) {
	t.Parallel()
	const seconds = 600
	for _, every := range []int64{6, 20, 60, 130} {
		inputs := encoder{step: 9000, frames: seconds * 10, gop: 20, audio: true}.inputs()
		for i, in := range inputs {
			if since := in.sent % (every * second); in.codec == mpegts.AAC && in.sent > every*second && since < 4*second {
				inputs[i].sent += 4*second - since
			}
		}
		v := cutDeclared(t, inSendingOrder(inputs), func(int) bool { return false })
		require.Len(t, v.sounds, sounds(inputs))
		require.Less(t, v.durationMs, int64(seconds*1100), "4 s late every %d s", every)
		t.Logf("4 s late every %d s adds %d ms", every, v.durationMs-seconds*1000)
	}
}

// The first sound after the silence is moved, and then the picture, so the sender's timestamps say what is in sync again.
func TestSoundThatFallsSecondsBehindForGoodEndsInSync(t *testing.T) {
	inputs := encoder{step: 3000, frames: 900, gop: 60, audio: true}.inputs()
	for i, in := range inputs {
		if in.codec == mpegts.AAC && in.sent >= 7*second {
			inputs[i].sent += 4 * second
		}
	}
	v := cutDeclared(t, inSendingOrder(inputs), always)
	require.Equal(t, upTo(sounds(inputs)), v.sounds)
	pictures, sounds := v.played()
	require.Zero(t, sounds[600][0].at.Sub(pictures[384][0].at), "the sync at 12.8 s")
	require.Zero(t, sounds[1350][0].at.Sub(pictures[864][0].at), "the sync at 28.8 s")
}

// ffmpeg's encoder and muxer keep the last frames before a mute, and send them when it ends.
func TestSoundThatWasKeptThroughAMuteIsPlayedAndMovesNothingElse(t *testing.T) {
	for _, c := range []struct{ mute, otherClock int64 }{{4 * second, 0}, {12 * second, 0}, {4 * second, 3600 * second}, {12 * second, 3600 * second}} {
		mute := c.mute
		inputs := slices.DeleteFunc(encoder{step: 3000, frames: 900, gop: 60, audio: true}.inputs(), func(in input) bool {
			return in.codec == mpegts.AAC && in.sent >= 7*second && in.sent < 7*second+mute
		})
		for i, in := range inputs {
			if in.codec == mpegts.AAC && in.sent >= 7*second-3*audioStep && in.sent < 7*second {
				inputs[i].sent = 7*second + mute
			}
			if in.codec == mpegts.AAC && in.sent > second {
				inputs[i].move(c.otherClock)
			}
		}
		v := cutDeclared(t, inSendingOrder(inputs), always)
		require.Len(t, v.sounds, sounds(inputs))
		require.Zero(t, v.discontinuities)
		pictures, sounds := v.played()
		require.EqualValues(t, 864*3000, pictures[864][0].at)
		require.EqualValues(t, 1350*audioStep, sounds[1350][0].at)
	}
}
