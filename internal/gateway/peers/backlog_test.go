package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABacklogStartsInTheOrderOfItsEndsAndThenHoldsNothingUp(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		outage, oldestEnd time.Duration
		// waits is by how long after the outage a segment ends.
		waits map[time.Duration]time.Duration
	}{
		"a blackout":                {10 * s, 0, map[time.Duration]time.Duration{-6 * s: 0, -2 * s: 2 * s, 2800 * time.Millisecond: 5 * s}},
		"a blip":                    {s, 2 * s, map[time.Duration]time.Duration{s: 0, 2600 * time.Millisecond: s}},
		"a blip with an old resend": {s, -5 * s, map[time.Duration]time.Duration{-s: 0, 2200 * time.Millisecond: 2 * s}},
	} {
		var b backlog
		began := time.Now()
		over := began.Add(c.outage)
		require.Negative(t, b.wait(began, began.Add(2*s), false), name)
		for now := began; !now.After(over); now = now.Add(lookEvery) {
			require.Equal(t, lookEvery, b.wait(now, began.Add(c.oldestEnd), true), name)
		}
		for end, wait := range c.waits {
			require.InDelta(t, wait, max(b.wait(over, over.Add(end), false), 0), float64(time.Millisecond), name)
		}
		later := over.Add(13 * s)
		require.Negative(t, b.wait(later, later.Add(2*s), false), name)
	}
}
