package segmentstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestAFetchedCopyIsSoonDroppedAndFetchedAgain(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		h := f.hold("g0", "news", 1000)
		reader := map[string]string{"g1": "g2", "g2": "g1"}[h.holders[1]]
		kept := &f.nodes[reader].cache.spareBytes
		f.requireGets(reader, h)
		require.Positive(t, kept.Load())

		f.clock.Store(5000)
		f.eventually("the copy is dropped, though its segment is still listed", func() bool { return kept.Load() == 0 })
		f.requireGets(reader, h)
	})
}
