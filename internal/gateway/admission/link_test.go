package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *LinkMeter) copiesIn(took time.Duration) {
	for range fewestCopies {
		end := m.BeginCopy(1_000_000)
		time.Sleep(took)
		end(true)
	}
}

func TestDistanceToOtherGatewaysIsNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m LinkMeter
		for range 20 {
			end := m.Receiving(1_000_000)
			time.Sleep(10 * time.Millisecond)
			end(true)
			m.copiesIn(400 * time.Millisecond)
		}
		far := m.read(0, false, 0, 0)
		require.Zero(t, far.Delay)
		require.InEpsilon(t, 90e6, far.Estimate, 0.01)

		m.copiesIn(1500 * time.Millisecond)
		require.InDelta(t, 1, m.read(0, false, 0, 0).Delay.Seconds(), 0.01)
		require.Zero(t, m.read(1200*time.Millisecond, false, 0, 0).Delay, "the gateway is short of CPU")
	})
}

func TestOneSlowCopyIsNoFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m LinkMeter
		m.copiesIn(10 * time.Millisecond)
		end := m.BeginCopy(1_000_000)
		time.Sleep(2 * time.Second)
		end(true)
		require.Zero(t, m.read(0, false, 0, 0).Delay)
	})
}

func TestALinkOnWhichNothingFinishesIsSeenToBeFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m LinkMeter
		m.copiesIn(10 * time.Millisecond)
		for range fewestCopies {
			m.BeginCopy(1_000_000)
		}
		time.Sleep(2 * time.Second)
		require.Greater(t, m.read(0, false, 0, 0).Delay, time.Second)
		require.Zero(t, m.read(0, true, 0, 0).Delay, "other gateways are silent")
	})
}

func TestCopiesThatACutHeldUpAreNoFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m LinkMeter
		m.copiesIn(10 * time.Millisecond)
		m.copiesIn(1200 * time.Millisecond)
		m.NoteCut()
		require.Zero(t, m.read(0, false, 0, 0).Delay)
		time.Sleep(time.Second)
		require.Zero(t, m.read(0, false, 0, 0).Delay)
		m.copiesIn(1200 * time.Millisecond)
		require.Greater(t, m.read(0, false, 0, 0).Delay, time.Second)
	})
}

func TestALinkThatIsFullOnlyInwardsIsSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m LinkMeter
		for _, took := range []time.Duration{100, 100, 100, 1200, 1200} {
			end := m.Receiving(1_000_000)
			time.Sleep(took * time.Millisecond)
			end(true)
			m.copiesIn(10 * time.Millisecond)
		}
		require.InDelta(t, 1, m.read(0, false, 0, 0).Delay.Seconds(), 0.01)
	})
}

func TestALinkThatDropsManyPacketsIsFullThoughEveryPeerSeemsSilent(t *testing.T) {
	var m LinkMeter
	require.Greater(t, m.read(0, true, 0.15, 2*usualChannel).Delay, tunings[Link].harmful)
	require.Less(t, m.read(0, true, 0.02, 2*usualChannel).Delay, tunings[Link].calm, "viewers and workers have lossy lines")
	require.Zero(t, m.read(0, true, 0.15, usualChannel/10).Delay, "such small channels are not the cause")
}

func TestALinkThatQueuesIsNoLongerTakenToBeAsFastAsItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m LinkMeter
		m.copiesIn(10 * time.Millisecond)
		require.InEpsilon(t, linkShare*100e6, m.read(0, false, 0, 0).Estimate, 0.01)
		m.copiesIn(1500 * time.Millisecond)
		require.Less(t, m.read(0, false, 0, 0).Estimate, 2e6)
		for range 10 {
			m.copiesIn(10 * time.Millisecond)
		}
		require.Greater(t, m.read(0, false, 0, 0).Estimate, 80e6)
	})
}

func TestAPeersFullUplinkIsNotTakenForOnesOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := LinkMeter{clear: true}
		for range 5 {
			end := m.Receiving(1_000_000)
			time.Sleep(1500 * time.Millisecond)
			end(true)
			m.copiesIn(10 * time.Millisecond)
		}
		own := m.read(0, false, 0.15, 100e6)
		require.Zero(t, own.Delay)

		m.copiesIn(1500 * time.Millisecond)
		require.Greater(t, m.read(0, false, 0, 0).Delay, tunings[Link].harmful, "its own segments wait for their copies")
	})
}
