package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySteadyLossBothWaysWithNoQueueNeedsLanes(t *testing.T) {
	const trip = 80 * time.Millisecond
	for name, c := range map[string]struct {
		resent, holeEvery uint32
		queue             time.Duration
		needs             bool
	}{
		"lossy":             {2, 1, 0, true},
		"a full uplink":     {20, 1000, 0, false},
		"a full downlink":   {0, 1, 0, false},
		"behind a queue":    {2, 1, 100 * time.Millisecond, false},
		"occasional bursts": {2, 2, 0, false},
	} {
		judge, needs := new(lineJudge), false
		for i := range uint32(20) {
			n := lineCounts{sent: i * stretchPackets, resent: i * c.resent, came: i * stretchPackets, cameAfterHole: i / c.holeEvery, trip: trip + c.queue, shortestTrip: trip}
			needs = judge.needsLanes(n) || needs
		}
		require.Equal(t, c.needs, needs, name)
	}
}
