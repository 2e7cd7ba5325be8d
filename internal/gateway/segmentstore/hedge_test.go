package segmentstore

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestACopyToAFrozenPeerGoesToTheNext(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		for _, bytes := range []int{100, 2_000_000, 8_000_000} {
			f := newFleet(t, 3)
			frozen := f.favourite("g0", "news").name
			f.pause(frozen)
			start := time.Now()
			require.NotEqual(t, frozen, f.hold("g0", "news", bytes).holders[1])
			require.WithinRange(t, time.Now(), start.Add(silenceTimeout), start.Add(silenceTimeout+2*linkPoll), "%d bytes", bytes)
		}
	})
}

func TestAPeerThatFrozeBrieflyIsPassedOverForAWhile(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		frozen := f.favourite("g0", "news").name
		time.AfterFunc(silenceTimeout+80*time.Millisecond, f.pause(frozen))
		f.hold("g0", "news", 100)
		time.Sleep(time.Second)
		require.NotEqual(t, frozen, f.hold("g0", "news", 100).holders[1])
		time.Sleep(slowMemory)
		require.Equal(t, frozen, f.hold("g0", "news", 100).holders[1])
	})
}

func TestAFetchFromAFrozenHolderIsHedged(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		h := f.hold("g0", "news", 100)
		f.pause("g0")
		start := time.Now()
		f.requireGets(f.nodes["g0"].ranked("news")[1].name, h)
		require.LessOrEqual(t, time.Since(start), silenceTimeout+2*linkPoll)
	})
}

func TestNoCopyIsHedgedIntoItsOwnZone(t *testing.T) {
	inZones(t, "east.a.1 east.a.2 east.b.1", func(f *fleet) {
		time.AfterFunc(150*time.Millisecond, f.pause("east.b.1"))
		require.Equal(t, "east.b.1", f.hold("east.a.1", "news", 100).holders[1])
	})
}

func TestWhenEveryPeerIsSlowNoCopyIsSentTwice(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f, extra := newFleet(t, 4), 0
		for range 20 {
			for _, name := range []string{"g1", "g2", "g3"} {
				time.AfterFunc(120*time.Millisecond, f.pause(name))
			}
			h := f.hold("g0", "news", 100)
			time.Sleep(100 * time.Millisecond)
			extra += len(f.holdersOf(h)) - 2
		}
		require.Zero(t, extra)
	})
}

func TestAmongManyBusyPeersFewCopiesAreSentTwice(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		const copies = 200
		f := newFleet(t, 17)
		var holding sync.WaitGroup
		all := make([]held, copies)
		for i := range all {
			channel := fmt.Sprint("channel-", i)
			for _, l := range f.nodes["g0"].ranked(channel)[:2] {
				if !f.nodes[l.name].paused.Load() {
					time.AfterFunc(300*time.Millisecond, f.pause(l.name))
				}
			}
			holding.Go(func() { all[i] = f.hold("g0", channel, 100) })
			time.Sleep(50 * time.Millisecond)
		}
		holding.Wait()
		time.Sleep(time.Second)
		extra := 0
		for _, h := range all {
			extra += len(f.holdersOf(h)) - 2
		}
		require.Less(t, extra, copies/4)

		time.Sleep(slowMemory)
		f.pause(f.favourite("g0", "news").name)
		start := time.Now()
		f.hold("g0", "news", 100)
		require.LessOrEqual(t, time.Since(start), silenceTimeout+2*linkPoll, "one frozen peer is hedged as before")
	})
}
