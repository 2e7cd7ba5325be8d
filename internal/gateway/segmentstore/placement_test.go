package segmentstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/zones"
)

// readBy has g0 see a gateway fetch a channel.
func (f *fleet) readBy(name, channel string) {
	for range 3 {
		h := f.hold("g0", channel, 100)
		require.NotNil(f.t, f.nodes["g0"].cache.find(channel, h.blobs[0].Hash, name))
	}
}

// nearby waits until a node has measured all of its peers as near.
func (f *fleet) nearby(name string) {
	f.eventually("the distances are measured", func() bool {
		links := f.nodes[name].ranked("")
		for _, l := range links {
			if l.distance() >= zones.SameRegion {
				return false
			}
		}
		return true
	})
}

func TestTheCopyGoesToTheGatewayThatReadsTheChannel(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 4)
		f.nearby("g0")
		order := f.nodes["g0"].ranked("news")
		reader := order[2].name
		f.eventually("the reader gets the copy", func() bool {
			h := f.hold("g0", "news", 100)
			f.requireGets(reader, h)
			return h.holders[1] == reader
		})

		// A reader who finds both holders gone looks only in the channel's order, so a repair keeps to that.
		seg := &segment{channel: "news"}
		f.eventually("repairs ignore the reader", func() bool { return f.nodes["g0"].repairTakers(seg)[0] == order[0] })
	})
}

func TestFetchesAtAnyGatewayDoNotScatterTheCopies(t *testing.T) {
	inLargeZones(t, map[string]int{"": 32}, func(f *fleet) {
		takers := map[string]bool{}
		for i := range 31 {
			h := f.hold("1", "news", 100, 100, 100, 100)
			takers[h.holders[1]] = true
			for k, b := range h.blobs {
				_, err := f.get(fmt.Sprint(2+(4*i+k)%31), h, b.Hash)
				require.NoError(f.t, err)
			}
		}
		require.Len(f.t, takers, 1)
	})
}

func TestAReaderThatIsHalfFullGetsNoMoreThanItsShare(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		f.nearby("g0")
		order := f.nodes["g0"].ranked("news")
		f.readBy(order[1].name, "news")
		f.nodes[order[1].name].reserved.Add(usualLimit * 3 / 5)
		f.eventually("the copy goes by the channel's order", func() bool { return f.hold("g0", "news", 100).holders[1] == order[0].name })
	})
}

func TestTheCopyStaysInTheSiteWhileItCan(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 0)
		f.start("g0", 0)
		f.start("near", 0)
		f.start("far", 0).readDelay.Store(int64(3 * zones.SameRegion))
		f.announce()
		f.eventually("the near one is measured", func() bool {
			order := f.nodes["g0"].ranked("")
			return max(order[0].distance(), order[1].distance()) > min(order[0].distance(), order[1].distance())+zones.SameRegion
		})
		for i := range 20 {
			channel := fmt.Sprint("channel-", i)
			f.readBy("far", channel)
			f.eventually("the near one comes first", func() bool { return f.nodes["g0"].takers(&segment{channel: channel}, 0)[0].name == "near" })
		}
		f.kill("near")
		require.Equal(t, "far", f.hold("g0", "news", 100).holders[1])
	})
}

func TestARepairedCopyIsFoundBeyondManyFullGateways(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		for i := range 2 * searchDepth {
			f.start(fmt.Sprint("full", i), 1<<10)
		}
		f.announce()
		channel := "news"
		for links := f.nodes["g0"].ranked(channel); links[len(links)-1].name != "g2"; links = f.nodes["g0"].ranked(channel) {
			channel += "s"
		}
		h := f.hold("g0", channel, 100<<10)
		require.ElementsMatch(t, []string{"g0", "g1"}, f.holdersOf(h))
		f.kill("g0")
		f.eventually("the copy is made again", func() bool { return len(f.holdersOf(h)) == 2 })
		f.kill("g1")
		data, err := f.get("full0", h, h.blobs[0].Hash)
		require.NoError(t, err)
		require.Equal(t, h.blobs[0].Data, data)
	})
}
