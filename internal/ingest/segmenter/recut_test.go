package segmenter_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
)

func wholeChunks(segments []segment) (chunks []segmenter.Chunk) {
	for _, seg := range segments {
		chunks = append(chunks, segmenter.Chunk{Header: &seg.Header, Data: seg.Data, Frames: seg.Frames, Ms: seg.DurationMs, Last: true, Discontinuity: seg.Discontinuity})
	}
	return chunks
}

func watchChunks(t require.TestingT, chunks []segmenter.Chunk) *viewer {
	v := &viewer{t: t}
	take := joined(t, v.take)
	for i, c := range chunks {
		if i == 0 {
			c.Header = new(*c.Header)
			c.Header.Discontinuity, c.Discontinuity = false, false
		}
		require.NoError(t, take(c))
	}
	return v
}

// recut requires that segments which are cut anew play the same frames, but for the first few. It returns them, and how much they leave out.
func recut(t require.TestingT, segments []segment, skipMs uint32, longFirst bool) (_ []segment, skippedMs int64) {
	before := watchChunks(t, wholeChunks(segments))
	after := watchChunks(t, segmenter.Recut(wholeChunks(segments), skipMs, longFirst))
	require.LessOrEqual(t, len(after.pictures), len(before.pictures), "%v became %v", before.pictures, after.pictures)
	require.Equal(t, before.pictures[len(before.pictures)-len(after.pictures):], after.pictures)
	require.Equal(t, append([]int{}, before.sounds[len(before.sounds)-len(after.sounds):]...), append([]int{}, after.sounds...))
	require.LessOrEqual(t, before.durationMs-after.durationMs, int64(skipMs))
	return after.segments, before.durationMs - after.durationMs
}

func TestAnyEncodersSegmentsCanBeginAnywhere(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := drawEncoder(t)
		e.frames, e.bFrames = int(15*second/e.step), e.bFrames/2
		segments := cutLive(t, e.inputs(), drawPace(t)).segments[rapid.IntRange(0, 2).Draw(t, "first"):][:rapid.IntRange(1, 4).Draw(t, "count")]
		skipMs := rapid.Uint32Range(0, segments[0].DurationMs-1).Draw(t, "skip")
		after, skippedMs := recut(t, segments, skipMs, rapid.Bool().Draw(t, "long"))

		// Sound may be 200 ms behind at a segment's end, and there is no cut among B-frames.
		require.GreaterOrEqual(t, skippedMs, int64(skipMs)-segmenter.ShortestFirstMs-audioStep/milli-int64(e.bFrames+2)*e.step/milli)
		var pictures int64
		for _, seg := range segments {
			pictures += int64(seg.Frames)
		}
		for _, seg := range after {
			pictures -= int64(seg.Frames)
		}
		require.InDelta(t, skippedMs, pictures*e.step/milli, 1)
	})
}

func TestALongFirstSegmentLeavesTheOthersAUsualLength(t *testing.T) {
	t.Parallel()
	var radio []input
	for n := range 500 {
		radio = append(radio, sound(n, 2, int64(n)*audioStep))
	}
	streams := [][]input{radio}
	for _, film := range films(t) {
		streams = append(streams, film.withSound(4, 100*milli))
	}
	for i, inputs := range streams {
		segments := cut(t, inputs).segments[1:4]
		for skipMs := uint32(0); skipMs < segments[0].DurationMs; skipMs += 130 {
			after, _ := recut(t, segments, skipMs, true)
			for _, seg := range after {
				require.InDelta(t, 1950, seg.DurationMs, 450, "stream %d from %d ms", i, skipMs)
			}
		}
	}
}

func TestSegmentsWithPausesMutesAndJumpsAreCutAnewWithoutLoss(t *testing.T) {
	t.Parallel()
	for _, film := range films(t) {
		inputs, _ := mixture{bundle: 4, lag: 300, pauses: spans{{3100, 4300}}, mutes: spans{{10_000, 2500}}, jumps: spans{{15_300, -4000}}}.inputs(film)
		segments := cutDeclared(t, inputs, always).segments
		for first := range len(segments) - 3 {
			for skipMs := uint32(0); skipMs < segments[first].DurationMs; skipMs += 450 {
				recut(t, segments[first:][:3], skipMs, true)
			}
		}
	}
}
