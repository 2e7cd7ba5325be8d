package hls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/proof"
)

func TestViewersWhoNeverReadLoseTheirSegmentsToNewOnes(t *testing.T) {
	const mb = 1 << 20
	memory := budget.New(64 * mb)
	transfers := newTransfers(memory)
	var cut []int
	var ends []func()
	for i := range 200 {
		end, err := transfers.begin(proof.Hash{byte(i / 2)}, mb, func() { cut = append(cut, i/2) })
		require.NoError(t, err)
		ends = append(ends, end)
	}
	require.Equal(t, (8+56/2)*mb, memory.Used(), "their reservation, and half of the rest")
	require.Len(t, cut, 2*(100-36), "two readers of one segment count once")
	require.IsNonDecreasing(t, cut)

	_, err := transfers.begin(proof.Hash{255}, 32*mb, nil)
	require.ErrorIs(t, err, errNoMemory)
	require.Len(t, cut, 2*(100-36), "nobody is cut off for a segment that may never fit")
	for _, end := range ends {
		end()
	}
	require.Zero(t, memory.Used())
}
