package segmentstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestRepairsStopWhenTheOtherHolderIsBack(t *testing.T) {
	const segments = 30
	for name, stays := range map[string]bool{"it is back after 2.5 s": false, "it stays silent": true} {
		simnet.Run(t, name, func(t *testing.T) {
			f := newFleet(t, 2)
			var all []held
			for i := range segments {
				all = append(all, f.hold("g0", fmt.Sprint("channel-", i), usualBytes))
			}
			spare := f.start("g2", 0)
			f.announce()
			spare.readDelay.Store(int64(time.Millisecond)) // All repairs take several seconds.
			if resume := f.pause("g1"); !stays {
				time.AfterFunc(2500*time.Millisecond, resume)
			}
			time.Sleep(10 * time.Second)
			repaired := int(spare.cache.heldBytes.Load() / usualBytes)
			if stays {
				require.Equal(t, segments, repaired)
				return
			}
			require.Less(t, repaired, segments/3)

			f.kill("g1")
			time.Sleep(10 * time.Second)
			for _, h := range all {
				require.ElementsMatch(t, []string{"g0", "g2"}, f.holdersOf(h), "those that were passed over are repaired when it dies")
			}
		})
	}
}
