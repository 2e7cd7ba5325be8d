package pause

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func at(seconds int64) time.Time { return time.Unix(1e9+seconds, 0) }

func TestAClockSleepsThroughWhatIsPastItsLongestGap(t *testing.T) {
	c := NewClock(2 * time.Second)
	require.Zero(t, c.Tick(at(0)))
	require.Equal(t, Span{Awake: 2 * time.Second}, c.Tick(at(2)))

	whole := Span{Awake: 4 * time.Second, Slept: 6 * time.Second}
	require.Equal(t, whole, c.Elapsed(at(10)), "a reader may wake before the owner")
	require.Equal(t, Span{Awake: 2 * time.Second, Slept: 6 * time.Second}, c.Tick(at(10)))
	require.Equal(t, whole, c.Elapsed(at(10)))
}

func TestNothingIsWatchedAcrossAPause(t *testing.T) {
	c := NewClock(2 * time.Second)
	for _, second := range []int64{0, 10, 11, 13} {
		c.Tick(at(second))
	}
	require.Equal(t, 3*time.Second, c.Watched(at(0)))
	require.Equal(t, time.Second, c.Watched(at(12)))
	c.Interrupt()
	require.Zero(t, c.Watched(at(0)))
}
