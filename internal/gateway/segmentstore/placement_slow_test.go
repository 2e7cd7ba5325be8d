package segmentstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestAPeerThatWasSlowIsPassedOverForAWhile(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		slow := f.favourite("g0", "news").name
		f.nodes[slow].readDelay.Store(int64(10 * time.Millisecond))
		require.Equal(t, slow, f.hold("g0", "news", 1_400_000).holders[1])
		require.NotEqual(t, slow, f.hold("g0", "news", 100).holders[1])
		time.Sleep(slowMemory)
		require.Equal(t, slow, f.hold("g0", "news", 100).holders[1])
	})
}
