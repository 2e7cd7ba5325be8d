package segmentstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func hasRoom(n *node, bytes int) bool {
	reserved, ok := n.Reserve(bytes)
	n.Release(reserved)
	return ok
}

func nearlyFull(n *node) bool {
	size, spare := n.Room()
	return spare <= size*3/16
}

// sizedFleet returns once each store has heard how full the others are.
func sizedFleet(t *testing.T, limits ...int64) *fleet {
	f := newFleet(t, 0)
	for i, limit := range limits {
		f.start(fmt.Sprint("g", i), limit)
	}
	f.announce()
	f.awaitFills()
	return f
}

func (f *fleet) awaitFills() {
	for _, n := range f.nodes {
		for _, l := range n.ranked("") {
			answers := make(chan answer, 1)
			require.True(f.t, l.send(request{kind: kindPing}, answers))
			require.NoError(f.t, (<-answers).err)
		}
	}
}

func TestWhatWasReservedIsHeldThoughAllReserveAtOnce(t *testing.T) {
	const size, mb = 20_000, 1 << 20
	for _, limits := range [][]int64{{mb}, {mb, mb}, {8 * mb, mb}, {mb, mb, mb}, {mb, mb, mb, mb, mb, mb, 4 * mb}} {
		simnet.Run(t, fmt.Sprint(limits), func(t *testing.T) {
			f := sizedFleet(t, limits...)
			for admitted := true; admitted; f.awaitFills() {
				inFlight := map[string]int{}
				for name, n := range f.nodes {
					for _, ok := n.Reserve(size); ok; _, ok = n.Reserve(size) {
						inFlight[name]++
					}
				}
				for name, count := range inFlight {
					for range count {
						f.hold(name, "news", size-blobOverhead)
						f.nodes[name].Release(size)
					}
				}
				admitted = len(inFlight) > 0
			}
			require.True(t, nearlyFull(f.nodes["g0"]), "it refuses segments, but not broadcasts")

			f.clock.Store(75_000)
			for _, n := range f.nodes {
				f.eventually("there is room again", func() bool { return !nearlyFull(n) && hasRoom(n, size) })
			}
		})
	}
}

func TestBroadcastsAreRefusedBeforeSegments(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := sizedFleet(t, 10_000_000, 1_000_000)
		f.hold("g0", "news", 800_000)
		require.False(t, nearlyFull(f.nodes["g0"]) || nearlyFull(f.nodes["g1"]))
		f.hold("g0", "news", 20_000)
		for _, n := range f.nodes {
			require.True(t, nearlyFull(n))
			require.True(t, hasRoom(n, 20_000))
		}
	})
}

func TestCopiesLeaveReservedRoomAlone(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := sizedFleet(t, 10_000_000, 1_000_000)
		_, ok := f.nodes["g1"].Reserve(100_000)
		require.True(t, ok)
		_, _, err := f.nodes["g0"].Hold(t.Context(), "news", 0, randomBlobs(950_000))
		require.ErrorIs(t, err, ErrNoCopy)
		f.hold("g1", "news", 99_000)
	})
}

func TestADrainingPeerOffersNoRoom(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := sizedFleet(t, 0, 0)
		require.NoError(t, f.nodes["g1"].Drain(t.Context()))
		f.eventually("it takes no work", func() bool { return !hasRoom(f.nodes["g0"], 0) })
		require.True(t, hasRoom(f.nodes["g1"], 1_000), "an encoder's last segments are still taken")
	})
}
