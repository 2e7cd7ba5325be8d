package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

func TestALowLatencyStreamShowsEverySecondFrameWithItsOwnMark(t *testing.T) {
	s := New(2000, 0)
	s.LowLatency = true
	for frame := range uint32(60) {
		s.AppendMarked([]byte{0}, frame+1, frame*100/3, &proof.Signed{Signature: [64]byte{byte(frame + 1)}})
		shown := s.Snapshot()
		require.Equal(t, frame/2*2+1, shown.Frames)
		require.EqualValues(t, shown.Frames, shown.Mark.Signature[0])
	}
}
