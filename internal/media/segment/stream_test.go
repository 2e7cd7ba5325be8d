package segment

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

// chunk writes a byte for each step, and returns the prefixes that a reader who keeps up would see.
func chunk(steps []uint32) (seen []Prefix) {
	s := New(2000, 0)
	for i, ms := range steps {
		before := s.Snapshot()
		s.Append([]byte{byte(i)}, uint32(i+1), ms)
		select {
		case <-before.Changed:
			seen = append(seen, s.Snapshot().Prefix)
		default:
		}
	}
	return seen
}

func ends(prefixes []Prefix) (ms []uint32) {
	for _, p := range prefixes {
		ms = append(ms, p.Ms)
	}
	return ms
}

func TestChunksShrinkTowardTheEndAndPassThroughASecondStreamUnchanged(t *testing.T) {
	var frames []uint32
	for i := range uint32(120) {
		frames = append(frames, (i+1)*50/3)
	}
	seen := chunk(frames)
	require.Len(t, seen[0].Data, 1, "the first frame is shown at once")
	require.Less(t, len(seen), 16)
	require.GreaterOrEqual(t, seen[len(seen)-1].Ms, uint32(2000-shortestChunkMs))
	for _, p := range seen {
		require.Len(t, p.Data, int(p.Frames))
		require.EqualValues(t, p.Frames-1, p.Data[p.Frames-1])
	}
	require.Equal(t, ends(seen), ends(chunk(ends(seen))))
}

func TestTheFirstEndIsFinal(t *testing.T) {
	s := New(2000, 0)
	s.Append([]byte("ab"), 1, 30)
	s.Append([]byte("c"), 2, 60)
	s.End([]byte("d"), Trailer{Source: proof.Source{Frames: 3, DurationMs: 90}})
	s.Abort(io.EOF)
	last := s.Snapshot()
	require.Equal(t, Prefix{[]byte("abcd"), 3, 90}, last.Prefix)
	require.NoError(t, last.Err)
	require.Nil(t, last.Changed)

	s = New(2000, 0)
	s.Abort(io.EOF)
	s.End(nil, Trailer{})
	require.Equal(t, Snapshot{Prefix: Prefix{Data: []byte{}}, Err: io.EOF}, s.Snapshot())
}
