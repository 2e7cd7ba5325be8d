package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOtherProgramsLowerTheCapacityOnlyAsFarAsTheyHoldTheEngineUp(t *testing.T) {
	supply := newCoreSupply(10)
	shareAfter := func(length time.Duration, available float64, behind bool) float64 {
		for range length / measureCoresEvery {
			supply.observe(available, behind)
		}
		return supply.share()
	}
	require.InDelta(t, 1, shareAfter(time.Minute, 30, false), 0.001, "the machine has more cores than the worker may use")
	require.InDelta(t, 0.95, shareAfter(time.Minute, 9.5, false), 0.001)
	require.InDelta(t, 0.95, shareAfter(2*time.Second, 4, true), 0.001, "a burst")
	require.InDelta(t, leastUsualShare, shareAfter(time.Minute, 2, false), 0.001, "they use only what the engine leaves")
	require.InDelta(t, 0.7, shareAfter(2*time.Second, 7, true), 0.001)
	require.InDelta(t, 0.7, shareAfter(time.Minute, 6.5, false), 0.001, "gateways have trimmed")
	require.InDelta(t, leastShare, shareAfter(5*time.Second, 1, true), 0.001)
	require.GreaterOrEqual(t, shareAfter(2*time.Second, 10, false), leastUsualShare, "they have gone")
}
