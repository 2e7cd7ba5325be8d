package segmentstore

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

func TestExpiredSegmentsStayForRecordersWhileTheyAreNeededAndThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, now = 1000, 200_000
		unfetched, blobs := 5*time.Minute, randomBlobs(size, size, size, size, size, size)
		s := &Store{
			cfg:   Config{Window: 12 * time.Second, Clock: at(now), Unfetched: func(context.Context) time.Duration { return unfetched }},
			cache: cache{limit: 4 * (size + blobOverhead), shelves: map[string]*shelf{}, recorded: func(name string) bool { return name == "news" }},
		}
		hold := func(channel string, i int, listed playview.Time) {
			require.True(t, s.cache.hold(&segment{id: segmentID{1, uint64(i)}, channel: channel, blobs: blobs[i : i+1], until: listed + 12_000}))
		}
		kept := func() (numbers []int) {
			s.releaseKept(t.Context())
			for i, b := range blobs {
				if s.cache.findKept("news", b.Hash) != nil || s.cache.findKept("unrecorded", b.Hash) != nil {
					numbers = append(numbers, i)
				}
			}
			return numbers
		}
		hold("news", 0, 0)
		hold("news", 1, 10_000)
		hold("news", 2, 20_000)
		hold("unrecorded", 3, 20_000)
		s.cache.sweep(at(now), only())
		require.Equal(t, []int{0, 1, 2}, kept())
		require.False(t, has(&s.cache, blobs[2]), "viewers do not get them")

		hold("news", 4, now)
		hold("news", 5, now)
		require.Equal(t, []int{1, 2}, kept(), "live segments take their room")
		unfetched = 185 * time.Second
		require.Equal(t, []int{2}, kept())
		unfetched = 20 * time.Second
		require.Empty(t, kept())
		require.Zero(t, s.cache.kept.bytes)
	})
}

func TestARollingRestartHandsOnWhatIsKeptForRecorders(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		for size := 2; size <= 3; size++ {
			f := newFleet(t, size)
			h := f.hold("g0", "recorded", 100)
			for position := range proof.Position(playview.MinEntries) {
				_, _, err := f.nodes["g0"].Hold(t.Context(), "recorded", position+playview.MinEntries, randomBlobs(100))
				require.NoError(t, err)
			}
			f.clock.Store(120_000)
			keepers := func() (count int) {
				time.Sleep(time.Second)
				for _, n := range f.nodes {
					if n.cache.findKept("recorded", h.blobs[0].Hash) != nil {
						count++
					}
				}
				return count
			}
			require.Equal(t, 2, keepers())
			for i := range size {
				name := fmt.Sprint("g", i)
				require.NoError(t, f.nodes[name].Drain(t.Context()))
				f.kill(name)
				f.start(name, 0)
				f.announce()
				require.NotZero(t, keepers(), "after %s of %d", name, size)
			}
		}
	})
}
