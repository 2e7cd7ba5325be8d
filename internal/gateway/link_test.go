package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *linkMeter) copyIn(took time.Duration) {
	end := m.beginCopy(1_000_000)
	time.Sleep(took)
	end(true)
}

func TestDistanceToOtherGatewaysIsNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m linkMeter
		m.copyIn(400 * time.Millisecond)
		far := m.read(0, false)
		require.Zero(t, far.Delay)
		require.InDelta(t, 0.5, far.Busy, 0.01)

		m.copyIn(1400 * time.Millisecond)
		require.InDelta(t, 1, m.read(0, false).Delay.Seconds(), 0.01)
		m.copyIn(1400 * time.Millisecond)
		require.Zero(t, m.read(300*time.Millisecond, false).Delay, "the gateway is short of CPU")
	})
}

func TestALinkOnWhichNothingFinishesIsSeenToBeFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m linkMeter
		m.copyIn(10 * time.Millisecond)
		m.read(0, false)
		end := m.beginCopy(1_000_000)
		time.Sleep(2 * time.Second)
		require.Greater(t, m.read(0, false).Delay, time.Second)
		end(false)

		for _, late := range []time.Duration{0, 5 * time.Second, 5 * time.Second} {
			m.arrived(late)
		}
		require.Zero(t, m.read(0, true).Delay, "other gateways are silent, and some senders have stalled")
		m.arrived(5 * time.Second)
		require.Greater(t, m.read(0, true).Delay, time.Second)
	})
}
