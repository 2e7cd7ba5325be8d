package segmentstore

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestAGatewayThatAsksToBeSparedGetsNoCopiesForAWhile(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		narrow := f.favourite("g0", "news").name
		f.nodes[narrow].AskToBeSpared()
		time.Sleep(linkPoll)
		require.NotEqual(t, narrow, f.hold("g0", "news", 100).holders[1])
		time.Sleep(sparedFor)
		require.Equal(t, narrow, f.hold("g0", "news", 100).holders[1])
	})
}

func TestASparedGatewayStillTakesWhatNoOtherCan(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		f.nodes["g1"].AskToBeSpared()
		time.Sleep(linkPoll)
		require.Equal(t, "g1", f.hold("g0", "news", 100).holders[1])
		require.False(t, f.nodes["g0"].OthersHaveBandwidth())
		require.True(t, f.nodes["g1"].OthersHaveBandwidth())
	})
}

func TestAFullLinkInTheOtherZoneHoldsUpNoCopyHoweverLongItLasts(t *testing.T) {
	inZones(t, "east.a.1 east.a.2 east.b.1", func(f *fleet) {
		narrow, sender := f.nodes["east.b.1"], f.nodes["east.a.1"]
		go pace.Repeat(f.t.Context(), time.Second, narrow.AskToBeSpared)
		time.Sleep(2 * time.Second)
		require.Equal(f.t, "east.b.1", f.hold("east.a.1", "news", 100).holders[1], "the other zone has the first try")

		narrow.readDelay.Store(int64(20 * time.Millisecond))
		for range 3 {
			for sender.cfg.Extra.Spend(extra.Copy) {
				continue
			}
			began := time.Now()
			require.Equal(f.t, "east.a.2", f.hold("east.a.1", "news", 2_000_000).holders[1])
			require.Less(f.t, time.Since(began), 2*silenceTimeout)
		}
	})
}

func TestAFetchGoesToTheHolderThatIsNotSpared(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		h := f.hold("g1", "news", 100)
		f.nodes["g1"].AskToBeSpared()
		time.Sleep(linkPoll)
		a, err := f.nodes[f.nodes["g1"].ranked("news")[1].name].fetch(t.Context(), "news", h.blobs[0].Hash, h.holders)
		require.NoError(t, err)
		require.Equal(t, h.holders[1], a.from.name)
	})
}

func TestAFullLinkSendsNoCopyTwice(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		earlier := f.hold("g0", "news", 100)
		go pace.Repeat(t.Context(), 100*time.Millisecond, f.nodes["g0"].OwnLinkFull)
		time.Sleep(time.Second)

		// A packet that is lost twice holds its link up for about this long.
		time.AfterFunc(800*time.Millisecond, f.pause(earlier.holders[1]))
		require.Equal(t, earlier.holders, f.hold("g0", "news", 100).holders)

		resume := f.pause(earlier.holders[1])
		time.Sleep(3 * time.Second)
		resume()
		require.ElementsMatch(t, earlier.holders[:], f.holdersOf(earlier), "no repair")
	})
}

func TestWhenMostGatewaysAreBusyTheRestGetAtMostTwiceTheirShare(t *testing.T) {
	const others, channels = 8, 400
	simnet.Test(t, func(t *testing.T) {
		for spared, slow := range map[int]int{0: 7, 3: 4, 4: 0, 7: 0} {
			f := newFleet(t, 1+others)
			g0, taken := f.nodes["g0"], map[string]int{}
			links := g0.ranked("any")
			for _, l := range links[:spared] {
				f.nodes[l.name].AskToBeSpared()
			}
			for _, l := range links[spared:][:slow] {
				l.noteSlow()
			}
			time.Sleep(linkPoll)
			for i := range channels {
				taken[f.hold("g0", fmt.Sprint("channel-", i), 100).holders[1]]++
			}
			require.Less(t, slices.Max(slices.Collect(maps.Values(taken))), 2*channels/others*5/4, "%d spared, %d slow: %v", spared, slow, taken)
			if 2*spared > others {
				require.Len(t, g0.Near(), others, "all may still be playlist relays")
				continue
			}
			require.Len(t, g0.Near(), others-spared)
			for _, l := range links[:spared] {
				require.Zero(t, taken[l.name])
			}
		}
	})
}
