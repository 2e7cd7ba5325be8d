package segmenter_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// books add up a segmenter's tallies.
type books struct {
	in, out, dropped segmenter.Count
	causes           []segmenter.Cause
}

func (b *books) take(t segmenter.Tally) {
	b.in, b.out, b.dropped = b.in.Add(t.In), b.out.Add(t.Out), b.dropped.Add(t.Dropped)
	if t.Dropped != (segmenter.Count{}) && !slices.Contains(b.causes, t.Cause) {
		b.causes = append(b.causes, t.Cause)
	}
}

// requireBalanced is for a stream that has been flushed. Every stream of this package's tests is held to it.
func (b *books) requireBalanced(t require.TestingT) {
	require.Equal(t, b.in, b.out.Add(b.dropped), "frames in, and frames out or dropped")
	require.NotContains(t, b.causes, segmenter.Mislaid)
	require.NotContains(t, b.causes, segmenter.Cause(""))
}

// sentAndPlayed counts the frames in the inputs, and the different ones in the segments.
func (v *viewer) sentAndPlayed(inputs []input) (sent, played segmenter.Count) {
	for _, in := range inputs {
		if in.codec == mpegts.AAC {
			sent.Sounds += len(in.Data) / soundBytes
		} else {
			sent.Pictures++
		}
	}
	different := func(numbers []int) int { return len(slices.Compact(slices.Sorted(slices.Values(numbers)))) }
	return sent, segmenter.Count{Pictures: different(v.pictures), Sounds: different(v.sounds)}
}

// drawSpoiltStream returns a film with any mixture of pauses, mutes, clumps, lateness and faults of its clock. All of its frames can be decoded.
func drawSpoiltStream(t *rapid.T, films []film) []input {
	ms := func(from, to int64, label string) int64 { return rapid.Int64Range(from, to).Draw(t, label) }
	maybe := func(label string) spans {
		if !rapid.Bool().Draw(t, label) {
			return nil
		}
		return spans{{ms(500, 12_000, "from"), ms(100, 10_000, "length")}}
	}
	m := mixture{bundle: rapid.SampledFrom([]int{1, 4, 16}).Draw(t, "sounds in a message"), lag: ms(-1500, 1500, "lag")}
	m.pauses, m.mutes, m.videoClump, m.audioClump = maybe("pause"), maybe("mute"), max(ms(-1500, 1500, "video clump"), 0), max(ms(-1500, 1500, "audio clump"), 0)
	inputs, _ := m.inputs(rapid.SampledFrom(films).Draw(t, "film"))
	for _, late := range maybe("late track") {
		from, audio := filmStart+late[0]*milli, rapid.Bool().Draw(t, "audio is late")
		for i, in := range inputs {
			if (in.codec == mpegts.AAC) == audio && in.sent >= from {
				inputs[i].sent = max(in.sent, from+late[1]*milli)
			}
		}
	}
	clean := slices.Clone(inSendingOrder(inputs))
	for range rapid.IntRange(0, 4).Draw(t, "faults") {
		drawFault(t, filmStart+ms(0, 18_000, "time")*milli, "jump", "stray", "detour", "stall").strike(inputs, clean)
	}
	return inputs
}

func cutLiveOrUpload(t *rapid.T, inputs []input) *viewer {
	if rapid.Bool().Draw(t, "uploaded") {
		return upload(t, inputs)
	}
	return cutDeclared(t, inputs, drawPace(t))
}

func TestNoFaultOfTimingDropsAFrame(t *testing.T) {
	t.Parallel()
	all := closedFilms(t)
	rapid.Check(t, func(t *rapid.T) {
		inputs := drawSpoiltStream(t, all)
		v := cutLiveOrUpload(t, inputs)
		require.Empty(t, v.books.causes)
		sent, played := v.sentAndPlayed(inputs)
		require.Equal(t, sent, played)
	})
}

// Frames that never came can leave others that cannot be decoded.
func TestEveryFrameThatIsNotPlayedHasANamedCause(t *testing.T) {
	t.Parallel()
	all := films(t)
	rapid.Check(t, func(t *rapid.T) {
		inputs := drawSpoiltStream(t, all)
		for range rapid.IntRange(1, 3).Draw(t, "outages") {
			from := rapid.OneOf(rapid.Just(0), rapid.IntRange(0, len(inputs)-1)).Draw(t, "first lost")
			inputs = slices.Delete(inputs, from, min(from+rapid.IntRange(1, 150).Draw(t, "lost"), len(inputs)))
		}
		v := cutLiveOrUpload(t, inputs)
		sent, played := v.sentAndPlayed(inputs)
		require.Equal(t, sent, v.books.in)
		require.Equal(t, played, v.books.out, "with %+v dropped, as %q", v.books.dropped, v.books.causes)
	})
}

func TestFramesInHandWhenABroadcastBreaksOffAreNamed(t *testing.T) {
	var b books
	s := segmenter.New(func(segmenter.Chunk) error { return nil })
	s.OnTally = b.take
	for _, in := range (encoder{step: 3000, frames: 75, gop: 60}).inputs() {
		require.NoError(t, s.Add(in.codec, in.Frame))
	}
	s.Abandon()
	require.Equal(t, books{segmenter.Count{Pictures: 75}, segmenter.Count{Pictures: 60}, segmenter.Count{Pictures: 15}, []segmenter.Cause{segmenter.BrokeOff}}, b)
}

// requireShownInOrder demands that the timestamps have the pictures in the order in which a decoder gives them. A worker relies on that.
func (v *viewer) requireShownInOrder() {
	shown := slices.Compact(slices.Clone(v.pictures)) // A picture may be held.
	require.Equal(v.t, upTo(len(shown)), shown)
}

func TestSoundThatComesTooLateLeavesBFramesInOrder(t *testing.T) {
	t.Parallel()
	all := closedFilms(t)
	rapid.Check(t, func(t *rapid.T) {
		f := rapid.SampledFrom(all).Draw(t, "film")
		inputs := f.withSound(rapid.SampledFrom([]int{1, 16}).Draw(t, "sounds in a message"), 0)
		from := filmStart + rapid.Int64Range(6000, 12_000).Draw(t, "from")*milli
		until := from + rapid.Int64Range(2000, 7000).Draw(t, "length")*milli
		otherClock := rapid.SampledFrom([]int64{0, 3600 * second}).Draw(t, "the sound's clock")
		for i, in := range inputs {
			if in.codec == mpegts.AAC && in.sent >= from {
				inputs[i].sent = max(in.sent, until)
			}
			if in.codec == mpegts.AAC && in.sent >= filmStart+2*second {
				inputs[i].move(otherClock)
			}
		}
		v := cutLiveOrUpload(t, inSendingOrder(inputs))
		v.requireShownInOrder()
		pictures, sounds := v.played()
		const at = 28 * second
		require.InDelta(t, at/audioStep*audioStep-at, sounds[at/audioStep][0].at.Sub(pictures[int(at/f.step)][0].at), milli, "the sync at 28 s")
	})
}

// standingStill returns a trial whose timestamps stand still from a time on, for so many ms.
func (f film) standingStill(from, length int64) *trial {
	r := f.trial(1, 0)
	for i, in := range r.inputs {
		if since := int64(in.DTS) - filmStart - from*milli; since > 0 && since < length*milli {
			r.inputs[i].move(-since)
		}
	}
	return r
}

func (r *trial) requireUploadsAreNotBunched(t require.TestingT) {
	uploaded := upload(t, r.inputs)
	uploaded.requireShownInOrder()
	pictures, _ := uploaded.played()
	for n := 3; n < len(r.frames); n++ { // The first frame that slips raises no doubt, and its B-frames go with it.
		if before, shown := pictures[n-3][0], pictures[n][0]; before.timeline == shown.timeline && shown.at.Sub(before.at) < 4*milli {
			require.Failf(t, "uploaded pictures are bunched", "at %d", n)
		}
	}
}

func TestTimestampsThatStandStillForAWhileAreSpreadOut(t *testing.T) {
	t.Parallel()
	all := closedFilms(t)
	rapid.Check(t, func(t *rapid.T) {
		r := rapid.SampledFrom(all).Draw(t, "film").standingStill(rapid.Int64Range(2000, 9000).Draw(t, "from"), rapid.Int64Range(100, 1600).Draw(t, "length"))
		r.within = 100 * milli // Each track may be a frame off without doubt.
		v := r.play(t, drawPace(t))
		v.requireShownInOrder()
		require.Zero(t, v.discontinuities)
		r.requireUploadsAreNotBunched(t)
	})
}

func TestTimestampsThatStandStillThroughAWholeUploadAreSpreadOut(t *testing.T) {
	t.Parallel()
	film := shoot(t, 30, x264+"keyint=45:bframes=0")
	film.standingStill(4367, 1600).requireUploadsAreNotBunched(t)
	film.standingStill(5891, 1589).requireUploadsAreNotBunched(t)
}

func TestAStreamWhoseSoundEndsFirstHasSilenceToItsEnd(t *testing.T) {
	t.Parallel()
	r := shoot(t, 30, pyramid).trial(1, 0)
	fault{kind: "detour", from: filmStart + 2*second, to: filmStart + 2*filmLength, by: 4 * second}.strike(r.inputs, r.clean)
	for _, seg := range cutDeclared(t, r.inputs, always).segments {
		info, _ := mpegts.Scan(seg.Data)
		require.NotEmpty(t, info.Audio.Units)
	}
}
