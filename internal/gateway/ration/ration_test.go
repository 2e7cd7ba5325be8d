package ration

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASickGatewayMakesNoHealthyOneTrim(t *testing.T) {
	channels := []Group{{Whole: 100, Saving: 70}}
	sick := Report{Channels: channels, Busy: 0.9, Load: 3, Scope: Everybody, Target: 0.3}
	for _, load := range []float64{0.55, 0.9} {
		healthy := Report{Channels: channels, Busy: 0.8, Load: load}
		pool := NewPool(healthy, []Report{healthy, sick, healthy})
		require.Zero(t, pool.Excess(pool.Target))
	}
}

func TestOthersCountOnlyAsFarAsTheyUseTheSameWorkers(t *testing.T) {
	others := []Report{{Channels: []Group{{Whole: 100}}, Held: 80}, {Channels: []Group{{Whole: 20}}, Held: 20}}
	demand := func(meanHeld, heldNow float64) []float64 {
		reported, unheard := OthersDemand(others, meanHeld, heldNow)
		return []float64{reported, unheard}
	}
	require.Equal(t, []float64{30, 0}, demand(25, 25))
	require.Equal(t, []float64{120, 0}, demand(150, 120), "the rest was held by a gateway that has gone")
	require.Equal(t, []float64{120, 50}, demand(150, 170), "the rest is held by one that cannot be heard")
}
