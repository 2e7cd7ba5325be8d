package segmenter_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

type segment struct {
	proof.Header
	Data               []byte
	DurationMs, Frames uint32
	Discontinuity      bool
	prefixes           []prefix
}

type prefix struct {
	bytes  int
	frames uint32
}

// joined returns a receiver that joins chunks into segments. It checks that the end of each contradicts nothing that came before.
func joined(t require.TestingT, each func(segment) error) func(segmenter.Chunk) error {
	var seg segment
	return func(c segmenter.Chunk) error {
		// There are millions of chunks, and a call of require costs more than cutting one.
		if (seg.Data == nil) != (c.Header != nil) {
			require.Fail(t, "a header comes first, and once")
		}
		if c.Frames < seg.Frames || c.Ms < seg.DurationMs {
			require.Failf(t, "a chunk takes something back", "%d frames and %d ms follow %d and %d", c.Frames, c.Ms, seg.Frames, seg.DurationMs)
		}
		if c.Header != nil {
			seg.Header = *c.Header
		}
		seg.Data = append(seg.Data, c.Data...)
		seg.Frames, seg.DurationMs, seg.Discontinuity = c.Frames, c.Ms, c.Discontinuity
		if !c.Last {
			seg.prefixes = append(seg.prefixes, prefix{len(seg.Data), c.Frames})
			return nil
		}
		whole := seg
		seg = segment{}
		require.True(t, whole.Discontinuity || !whole.Header.Discontinuity)
		require.Equal(t, whole.Frames > 0, whole.FrameRate > 0)
		require.True(t, whole.NominalMs >= 1 && whole.NominalMs <= proof.MaxDurationMs, "%d ms", whole.NominalMs)
		require.NoError(t, whole.checkPrefixes())
		return each(whole)
	}
}

// checkPrefixes reads a segment chunk by chunk, as a worker does. The frames that a chunk was sure to keep must be the first of the whole.
func (seg segment) checkPrefixes() error {
	whole, err := mpegts.Scan(seg.Data)
	if err != nil {
		return err
	}
	all := sortedTimes(whole)
	var scanner mpegts.Scanner
	for _, p := range seg.prefixes {
		if p.frames == 0 {
			continue
		}
		soFar, err := scanner.Extend(seg.Data[:p.bytes])
		if err != nil {
			return err
		}
		if n, times := int(seg.LeadIn+p.frames), sortedTimes(soFar); n > len(times) || !slices.Equal(all[:n], times[:n]) {
			return errors.New("a frame that was sure to be kept is missing, or has moved")
		}
	}
	return nil
}

func displayTimes(t require.TestingT, data []byte) []mpegts.Time {
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	return sortedTimes(info)
}

func sortedTimes(info mpegts.Info) []mpegts.Time {
	times := make([]mpegts.Time, 0, len(info.Video.Units))
	for _, unit := range info.Video.Units {
		times = append(times, unit.PTS)
	}
	slices.SortFunc(times, func(a, b mpegts.Time) int { return int(a.Sub(b)) })
	return times
}

func always(int) bool { return true }

// appendTo adds the encoder's frames to a stream, each with a display time that is up to jitter late.
func (e encoder) appendTo(inputs []input, jitter int64, video bool) []input {
	for i, in := range e.inputs() {
		if in.PTS = in.PTS.Add(int64(i*i%7) * jitter / 6); video || in.codec == mpegts.AAC {
			if in.codec != mpegts.AAC {
				in.Data = fmt.Appendf(in.Data, "%08d", len(inputs)) // So that only a picture that is held looks like the one before.
			}
			inputs = append(inputs, in)
		}
	}
	return inputs
}

// The viewer and joined hold the properties: each source is one that a worker accepts, and no prefix is contradicted.
func TestChunksAreNeverTakenBackWhateverTheStreamDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var inputs []input
		for at, part := int64(0), 0; part < 3; part++ {
			e := drawEncoder(t)
			e.origin, e.frames = at, rapid.IntRange(1, int(6*second/e.step)).Draw(t, "length")
			jitter, video := rapid.SampledFrom([]int64{0, 0, 90, 2 * e.step}).Draw(t, "jitter"), rapid.IntRange(0, 4).Draw(t, "video") > 0
			inputs = e.appendTo(inputs, jitter, video)
			at += int64(e.frames)*e.step + rapid.SampledFrom([]int64{0, 0, -second / 10, second / 2, 9 * second, -5 * second}).Draw(t, "pause")
		}
		every := rapid.IntRange(1, 9).Draw(t, "pace")
		assert.Len(t, cutLive(t, inputs, func(i int) bool { return i%every == 0 }).pictures, len(cut(t, inputs).pictures))
	})
}

func TestVideoThatJoinsLateAndStepsBackAtOnceLosesNoPictureToChunks(t *testing.T) {
	inputs := encoder{step: 1500, audioLag: 5954, bFrames: 4, audio: true, gop: 1, frames: 330}.appendTo(nil, 0, false)
	inputs = encoder{origin: 6 * second, step: 750, audioLag: -74, bFrames: 4, audio: true, gop: 857, frames: 3}.appendTo(inputs, 0, true)
	inputs = encoder{origin: 6*second + 3*750 - second/10, step: 1500, bFrames: 5, gop: 445, frames: 73}.appendTo(inputs, 90, true)
	assert.Len(t, cutLive(t, inputs, func(i int) bool { return i%5 == 0 }).pictures, 3+73)
}

func TestVideoThatBeginsBeforeTheSoundSoFarHoldsNoPictureForThatSound(t *testing.T) {
	const back = 54*3754 - 5*second
	inputs := encoder{step: 3754, audio: true, gop: 2, frames: 54}.appendTo(nil, 0, false)
	inputs = encoder{origin: back, step: 1500, bFrames: 6, gop: 301, frames: 8}.appendTo(inputs, 90, true)
	inputs = encoder{origin: back + 8*1500 + 9*second, step: 750, audioLag: -1262, bFrames: 6, audio: true, gop: 8, frames: 23}.appendTo(inputs, 0, true)
	assert.Len(t, cut(t, inputs).pictures, 8+23)
}

func TestFramesLeaveAsTheyComeAndTheLastEndsTheSegment(t *testing.T) {
	for _, bFrames := range []int{0, 3} {
		var source []byte
		var latest segmenter.Chunk
		s := segmenter.New(func(c segmenter.Chunk) error {
			if latest = c; c.Header != nil {
				assert.Positive(t, c.Header.KeyframeShare)
				assert.Equal(t, proof.Header{FrameRate: 30_000, KeyframeShare: c.Header.KeyframeShare, NominalMs: 2000}, *c.Header)
				source = nil
			}
			source = append(source, c.Data...)
			return nil
		})
		frames := 0
		for _, in := range (encoder{step: 3000, frames: 240, gop: 60, bFrames: bFrames, audio: true}).inputs() {
			// RTMP counts whole milliseconds.
			in.PTS, in.DTS = mpegts.Time(0).Add((in.PTS.Sub(0)+45)/90*90), mpegts.Time(0).Add((in.DTS.Sub(0)+45)/90*90)
			require.NoError(t, errors.Join(s.Add(in.codec, in.Frame), s.Advance(true)))
			if in.codec == mpegts.AAC {
				continue
			}
			// The first header waits for the frame rate, and a keyframe for the frame that shows whether others lead it.
			if frames++; frames < 20 || frames%60 == 1 && bFrames > 0 {
				continue
			}
			sent := (frames-1)%60 + 1
			require.Len(t, displayTimes(t, source), sent)
			require.GreaterOrEqual(t, int(latest.Frames), sent-1)
			require.Equal(t, sent == 60, latest.Last)
		}
		assert.EqualValues(t, 2000, latest.Ms)
	}
}

func TestAStreamThatEndsAtACutKeepsItsAudioInThatSegment(t *testing.T) {
	inputs := encoder{step: 3000, frames: 120, gop: 60, bFrames: 2, audio: true}.inputs()
	v := cutLive(t, inputs, always)
	assert.Len(t, v.segments, 2)
	assert.Equal(t, upTo(120), v.pictures)
	assert.Equal(t, upTo(sounds(inputs)), v.sounds)
}

func TestASilentSegmentEndsAtItsOwnLastFrame(t *testing.T) {
	v := &viewer{t: t}
	s := segmenter.New(joined(t, v.take))
	for i, in := range (encoder{step: 3000, frames: 200, gop: 60, bFrames: 3}).inputs() {
		require.NoError(t, errors.Join(s.Add(in.codec, in.Frame), s.Advance(false)))
		require.Len(t, v.segments, (i+1)/60)
	}
}

func TestAStreamThatIsInterruptedAmongBFramesLosesNoneOfThem(t *testing.T) {
	inputs := encoder{step: 3000, frames: 180, gop: 60, bFrames: 3, audio: true}.inputs()
	for at := 160; at < 320; at++ {
		v := &viewer{t: t}
		s := segmenter.New(joined(t, v.take))
		for i, in := range inputs {
			require.NoError(t, errors.Join(s.Add(in.codec, in.Frame), s.Advance(i+1 < len(inputs) && inputs[i+1].codec != mpegts.AAC)))
			if i == at {
				require.NoError(t, s.Interrupt())
			}
		}
		require.NoError(t, s.Flush())
		require.Equal(t, upTo(180), v.pictures, "after input %d", at)
		require.Equal(t, upTo(sounds(inputs)), v.sounds, "after input %d", at)
		require.Zero(t, v.discontinuities, "after input %d", at)
	}
}

func TestASegmentThatHasLeftHoldsOnlyItsOwnGOP(t *testing.T) {
	const frameBytes = 100_000
	s, most := segmenter.New(func(segmenter.Chunk) error { return nil }), 0
	s.Charge = func(bytes int) error { most = max(most, bytes); return nil }
	for i, in := range (encoder{step: 3000, frames: 240, gop: 60, bFrames: 2}).inputs() {
		if i == 60 {
			most = 0 // The first chunk waits for audio, and is large.
		}
		in.Data = append(in.Data, slices.Repeat([]byte{0x55}, frameBytes)...)
		require.NoError(t, errors.Join(s.Add(in.codec, in.Frame), s.Advance(true)))
	}
	assert.Less(t, most, 70*frameBytes)
}

func TestDecodingTimesRiseThoughFastVideoStepsBackAmongJitter(t *testing.T) {
	const back = 16*3000 - second/10
	inputs := encoder{step: 3000, audio: true, gop: 1, frames: 16}.appendTo(nil, 0, true)
	inputs = encoder{origin: back, step: 750, gop: 2, frames: 14}.appendTo(inputs, 1500, true)
	assert.Len(t, cutLive(t, inputs, always).pictures, 16+14)
}
