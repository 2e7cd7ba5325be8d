package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

// fresh returns answers that have just come.
func fresh(delays ...time.Duration) (peers []PeerDelay) {
	for _, delay := range delays {
		peers = append(peers, PeerDelay{Delay: delay})
	}
	return peers
}

func steadyPeers(count int) []PeerDelay { return make([]PeerDelay, count) }

// slowBy has one stretch of time that is as long as its delay.
func slowBy(delays Delays, peers []PeerDelay, others int) *Slowness {
	s := new(Slowness)
	s.Observe(slices.Max(delays[:]), delays)
	s.Compare(peers, others)
	return s
}

func TestAGatewayIsAvoidedOnlyIfItIsMuchSlowerThanMost(t *testing.T) {
	// That freeze makes a mean of 42 ms.
	froze, stale := Delays{Freeze: 300 * ms}, slices.Repeat([]PeerDelay{{Age: time.Second}}, 7)
	for name, c := range map[string]struct {
		own    Delays
		peers  []PeerDelay
		others int
		want   State
	}{
		"it alone froze":                     {froze, steadyPeers(7), 7, DownHere},
		"one of two":                         {froze, steadyPeers(1), 1, DownHere},
		"one of a hundred":                   {froze, steadyPeers(Compared), 99, DownHere},
		"the only gateway":                   {froze, nil, 0, DownEverywhere},
		"one late timer":                     {Delays{Freeze: 150 * ms}, steadyPeers(7), 7, Up},
		"short of CPU":                       {Delays{Backlog: 300 * ms}, steadyPeers(7), 7, DownHere},
		"all froze":                          {froze, fresh(38*ms, 30*ms), 2, DownEverywhere},
		"most are busy":                      {froze, fresh(0, 0, 0, 8*ms, 8*ms, 8*ms, 8*ms), 7, DownEverywhere},
		"its peers have yet to answer":       {froze, stale, 7, Unknown},
		"a full link needs no new answer":    {Delays{FullLink: 200 * ms}, stale, 7, DownHere},
		"the second slowest of eight":        {froze, append(steadyPeers(6), fresh(70*ms)...), 7, DownHere},
		"the third slowest of eight":         {froze, append(steadyPeers(5), fresh(70*ms, 70*ms)...), 7, DownEverywhere},
		"two others are silent":              {froze, append(steadyPeers(5), PeerDelay{Silent: true}, PeerDelay{Silent: true}), 7, DownEverywhere},
		"a slower one has long since mended": {froze, append(steadyPeers(3), PeerDelay{Delay: 70 * ms, Age: 4 * time.Second}, PeerDelay{}), 4, DownHere},
	} {
		require.Equal(t, c.want, slowBy(c.own, c.peers, c.others).State(), name)
	}
}

// turns runs gateways for a minute, and counts how often each begins to be avoided.
func turns(gateways int, delaysOf func(gateway int, at time.Duration) Delays) []int {
	const step = 20 * ms
	all, counts := make([]Slowness, gateways), make([]int, gateways)
	for at := time.Duration(0); at < time.Minute; at += step {
		before, means := slices.Clone(all), make([]time.Duration, gateways)
		for i := range all {
			all[i].Observe(step, delaysOf(i, at))
			means[i] = all[i].Delay()
		}
		for i := range all {
			if all[i].Compare(fresh(slices.Delete(slices.Clone(means), i, i+1)...), gateways-1); all[i].State() == DownHere && before[i].State() != DownHere {
				counts[i]++
			}
		}
	}
	return counts
}

func TestBusyGatewaysThatTakeTurnsToCollectGarbageAreNotAvoided(t *testing.T) {
	counts := turns(10, func(gateway int, at time.Duration) Delays {
		if (at+time.Duration(gateway)*time.Second)%(10*time.Second) < 200*ms && at > 5*time.Second {
			return Delays{Backlog: 290 * ms}
		}
		return Delays{Backlog: 6 * ms}
	})
	require.Equal(t, make([]int, 10), counts)
}

func TestSlowGatewaysThatTakeTurnsToBeTheSlowestDoNotComeAndGo(t *testing.T) {
	counts := turns(10, func(gateway int, at time.Duration) Delays {
		if gateway >= 4 {
			return Delays{}
		}
		return Delays{Backlog: 200*ms + (at+time.Duration(gateway)*time.Second)%(4*time.Second)/20}
	})
	require.Equal(t, 1, slices.Max(counts), counts)
}

func TestPeersThatDoNotAnswerAfterAFreezeMayHaveFrozenToo(t *testing.T) {
	stale := slices.Repeat([]PeerDelay{{Age: time.Second}}, 7)
	s := slowBy(Delays{Freeze: 300 * ms}, stale, 7)
	s.Observe(answerWithin, Delays{})
	s.Compare(stale, 7)
	require.Equal(t, DownEverywhere, s.State())
}

func TestAtMostAFifthOfTheGatewaysAreAvoided(t *testing.T) {
	for gateways, most := range map[int]int{2: 1, 3: 1, 5: 1, 8: 2, 10: 2, 150: 30} {
		delays := make([]time.Duration, gateways)
		for i := range max((gateways-1)/2, 1) {
			delays[i] = time.Duration(900-i) * ms
		}
		means := make([]time.Duration, gateways)
		for i, delay := range delays {
			means[i] = slowBy(Delays{Freeze: delay}, nil, 0).Delay()
		}
		avoided := 0
		for i, own := range delays {
			if slowBy(Delays{Freeze: own}, fresh(slices.Delete(slices.Clone(means), i, i+1)...), gateways-1).State() == DownHere {
				avoided++
			}
		}
		require.Equal(t, most, avoided, "of %d", gateways)
	}
}

func TestAnyFreezeIsForgottenWithinSeconds(t *testing.T) {
	for freeze, want := range map[time.Duration]time.Duration{200 * ms: 2 * time.Second, time.Second: 8 * time.Second, time.Hour: 10 * time.Second} {
		s, lasted := slowBy(Delays{Freeze: freeze}, steadyPeers(2), 2), time.Duration(0)
		for ; s.State() == DownHere; lasted += round {
			s.Observe(round, Delays{})
			s.Compare(steadyPeers(2), 2)
		}
		require.InDelta(t, want, lasted, float64(time.Second/2), freeze)
		s.Observe(round, Delays{})
		require.Equal(t, Up, s.State())
	}
}

func TestAnAvoidedGatewayTakesChannelsAgainOnceMostAreAsSlow(t *testing.T) {
	s := slowBy(Delays{Freeze: 300 * ms}, steadyPeers(2), 2)
	require.Equal(t, Refuse, Snapshot{}.WithSlowness(s.State()).Decide(Keep).Verdict)
	require.Equal(t, Refuse, Snapshot{}.WithSlowness(s.State()).Decide(Welcome).Verdict)
	s.Compare(fresh(200*ms, 200*ms), 2)
	require.Equal(t, Go, Snapshot{}.WithSlowness(s.State()).Decide(Keep).Verdict)
}

func TestAGatewayThatHasMendedIsNotAvoidedWhenAPlaceComesFree(t *testing.T) {
	s := slowBy(Delays{Freeze: 300 * ms}, fresh(0, 0, time.Second), 3)
	s.Observe(2*newFor, Delays{})
	s.Compare(steadyPeers(3), 3)
	require.Equal(t, Up, s.State())
}

func TestTheBacklogThatAFreezeLeavesIsNotNamedAsTheCause(t *testing.T) {
	s := slowBy(Delays{Freeze: 3 * time.Second, Backlog: 3 * time.Second}, steadyPeers(1), 1)
	s.Observe(20*ms, Delays{Backlog: 3 * time.Second})
	require.Equal(t, Freeze, s.Cause())
}

func TestTheFirstOfManyFullLinksToOverflowIsNotAvoided(t *testing.T) {
	other := slowBy(Delays{FullLink: FillingLink}, steadyPeers(2), 2)
	other.Observe(time.Second, Delays{FullLink: FillingLink})
	require.Equal(t, Up, other.State())
	require.Equal(t, DownEverywhere, slowBy(Delays{FullLink: 220 * ms}, fresh(other.Delay(), other.Delay()), 2).State())
}
