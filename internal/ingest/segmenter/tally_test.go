package segmenter_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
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
