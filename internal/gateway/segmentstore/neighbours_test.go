package segmentstore

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// only says which partners a sweep finds alive.
func only(alive ...incarnation) func(incarnation) bool {
	return func(partner incarnation) bool { return slices.Contains(alive, partner) }
}

// inLargeZones plays a story on so many gateways in each zone of a region, once their links have settled. With no zone they name none.
func inLargeZones(t *testing.T, sizes map[string]int, play func(*fleet)) {
	var names []string
	for zone, size := range sizes {
		for i := range size {
			names = append(names, strings.TrimPrefix(fmt.Sprintf("east.%s.%d", zone, i+1), "east.."))
		}
	}
	inZones(t, strings.Join(names, " "), func(f *fleet) {
		time.Sleep(measureFor + 2*time.Second)
		play(f)
	})
}

func TestAGatewayWatchesAsFewPeersInALargeNetworkAsInASmallOne(t *testing.T) {
	inLargeZones(t, map[string]int{"a": 16, "b": 16}, func(f *fleet) {
		n, heard := f.nodes["east.a.1"], 0
		const seconds = 5
		for range seconds {
			time.Sleep(time.Second)
			for _, l := range n.links() {
				if time.Since(l.conn.Heard()) < time.Second {
					heard++
				}
			}
		}
		require.LessOrEqual(f.t, heard/seconds, neighbourCount+2+4, "its neighbours, two stand-ins, and four in turn")
		require.LessOrEqual(f.t, len(n.Conns()), 2*neighbourCount+2)
	})
}

func TestCopiesGoToFewGatewaysOfOtherZonesAndAllGetTheirShare(t *testing.T) {
	for name, sizes := range map[string]map[string]int{"no zones": {"": 24}, "two": {"a": 16, "b": 16}, "three": {"a": 8, "b": 8, "c": 8}} {
		t.Run(name, func(t *testing.T) {
			inLargeZones(t, sizes, func(f *fleet) {
				givers := map[string]int{}
				for name := range f.nodes {
					takers := map[string]bool{}
					for i := range 150 {
						taker := f.hold(name, fmt.Sprint(name, "-", i), 100).holders[1]
						require.True(f.t, len(sizes) == 1 || locationIn(taker) != locationIn(name))
						takers[taker] = true
					}
					require.Len(f.t, takers, neighbourCount)
					for taker := range takers {
						givers[taker]++
					}
				}
				require.Equal(f.t, slices.Repeat([]int{neighbourCount}, len(f.nodes)), slices.Collect(maps.Values(givers)))
			})
		})
	}
}

func TestEveryGatewayFindsAFrozenOneSilentThoughFewPingIt(t *testing.T) {
	inLargeZones(t, map[string]int{"a": 16, "b": 16}, func(f *fleet) {
		const frozen = "east.b.1"
		f.pause(frozen)
		time.Sleep(2750 * time.Millisecond)
		for name, n := range f.nodes {
			for peer, heard := range n.Heard() {
				require.Equal(f.t, peer == frozen, time.Since(heard) > 1700*time.Millisecond, "%s, as %s sees it", peer, name)
			}
		}
	})
}

func TestASilentZonesCopiesAreMadeAgainAtOnceInALargeNetwork(t *testing.T) {
	inLargeZones(t, map[string]int{"a": 6, "b": 26}, func(f *fleet) {
		all := f.holdMany()
		for name := range f.nodes {
			if strings.HasPrefix(name, "east.b.") {
				f.pause(name)
			}
		}
		began := time.Now()
		require.Contains(f.t, f.hold("east.a.1", "news", 100).holders[1], "east.a.")
		require.Less(f.t, time.Since(began), 3*silenceTimeout)
		time.Sleep(time.Until(began.Add(2 * time.Second)))
		for _, h := range all {
			require.Len(f.t, f.holdersOf(h), 3, "the silent holder, and two that answer")
		}
	})
}

func TestAPartnerThatIsNoNeighbourIsWatchedToo(t *testing.T) {
	inLargeZones(t, map[string]int{"": 32}, func(f *fleet) {
		h := f.hold("1", "news", 100)
		survivor := f.nodes[h.holders[1]]
		require.False(f.t, slices.ContainsFunc(survivor.neighbours().all, func(l *link) bool { return l.name == "1" }))
		for range 10 {
			time.Sleep(time.Second)
			require.Less(f.t, time.Since(f.linkOf(survivor, "1").conn.Heard()), lostAfter)
		}
	})
}

func (f *fleet) linkOf(n *node, to string) *link {
	links := n.links()
	return links[slices.IndexFunc(links, func(l *link) bool { return l.name == to })]
}

func TestAGatewayIsInTouchWhileAnyOtherAnswers(t *testing.T) {
	inLargeZones(t, map[string]int{"": 32}, func(f *fleet) {
		n := f.nodes["1"]
		last := n.inRingOrder(n.links())[20].name
		for name := range f.nodes {
			if name != last && name != "1" {
				f.pause(name)
			}
		}
		time.Sleep(2500 * time.Millisecond)
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			require.True(f.t, n.InTouch())
		}
		require.Equal(f.t, last, f.hold("1", "news", 100).holders[1])
		f.pause(last)
		time.Sleep(1500 * time.Millisecond)
		require.False(f.t, n.InTouch())
	})
}
