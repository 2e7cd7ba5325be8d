package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

func TestAStallIsTheFurthestThatSegmentsFellBehind(t *testing.T) {
	const lost = -1
	for name, c := range map[string]struct {
		// Each segment ends this many ms after the one before.
		intervals []int
		want      int64
	}{
		"jitter":               {[]int{2000, 2600, 1400, 2600, 1400, 2600}, 0},
		"a stop, then a burst": {[]int{2000, 5000, 0, 1000, 2000}, 3000},
		"a slow link":          {[]int{2000, 2500, 2500, 2500, 2500}, 2000},
		"a segment elsewhere":  {[]int{2000, lost, 4000, 2000}, 0},
		"long ago":             {[]int{2000, 5000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000}, 0},
	} {
		var r recentSegments
		now := time.Now()
		for i, ms := range c.intervals {
			if ms != lost {
				now = now.Add(time.Duration(ms) * time.Millisecond)
				// They are decided out of order, and a wait is none of the uplink's doing.
				wait := time.Duration(i%2) * 3 * time.Second
				r.ring[len(c.intervals)-i] = recentSegment{position: proof.Position(i), decided: now.Add(wait), wait: wait, ms: 2000}
			}
		}
		require.Equal(t, c.want, stallMs(r.segments(now)), name)
	}
}
