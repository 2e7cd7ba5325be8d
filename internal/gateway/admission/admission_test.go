package admission_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/admission"
)

func eachResource(t *testing.T, test func(*testing.T, *world)) {
	for r := range admission.Resources {
		t.Run(r.String(), func(t *testing.T) { test(t, newWorld(r, 200)) })
	}
}

func TestNothingIsRefusedBelowTheKnee(t *testing.T) {
	eachResource(t, func(t *testing.T, w *world) {
		w.add(80, 4*time.Second, 0)
		w.run(20 * time.Second)
		w.add(80, time.Second, 0)
		w.run(time.Minute)
		assert.Zero(t, total(w.channels).lacking)
	})
}

func TestAHiccupCostsNothing(t *testing.T) {
	for _, r := range []admission.Resource{admission.Fleet, admission.CPU, admission.Link} {
		w := newWorld(r, 200)
		w.settled(150, 0)
		for range 10 {
			w.hiccup = 2 * time.Second
			w.run(time.Second)
			w.hiccup = 0
			w.run(3 * time.Second)
			w.add(1, 0, 0)
			w.now = w.now.Add(3 * time.Second) // The whole process is paused.
			w.run(5 * time.Second)
		}
		assert.Zero(t, total(w.channels).lacking, r)
	}
}

func TestAFewChannelsAreNotBlamedForABusyMachine(t *testing.T) {
	w := newWorld(admission.CPU, 200)
	w.hiccup = time.Second
	w.settled(6, 0)
	assert.Zero(t, total(w.channels).lacking)
}

func TestANarrowLinkIsProtected(t *testing.T) {
	w := newWorld(admission.Link, 3.3)
	w.add(5, 0, 0)
	w.run(20 * time.Second)
	w.worstDelay = 0
	lacked := total(w.channels).lacking
	w.run(2 * time.Minute)
	assert.Less(t, total(w.channels).lacking-lacked, 60*5/2, "about three channels stay whole")
	assert.Less(t, w.worstDelay, 2*time.Second)
}

func TestTheNumberOnAirDoesNotSwing(t *testing.T) {
	eachResource(t, func(t *testing.T, w *world) {
		w.add(320, 2*time.Second, 0)
		w.run(30 * time.Second)
		for range 60 {
			w.run(2 * time.Second)
			require.InDelta(t, 195, levels(w.channels)[admission.Whole], 25)
		}
	})
}

func TestOnlyTheExcessIsRefused(t *testing.T) {
	for _, offered := range []int{240, 300, 600} {
		for _, over := range []time.Duration{time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(offered, " over ", over), func(t *testing.T) {
				eachResource(t, func(t *testing.T, w *world) {
					before := w.settled(120, 0)
					excess := w.add(offered-120, over, 0)
					w.run(over + 20*time.Second)
					lacked := total(w.channels).lacking
					w.run(2 * time.Minute)
					assert.Zero(t, total(before).lacking)
					assert.Greater(t, offered-(total(w.channels).lacking-lacked)/60, 180, "90% of the capacity is whole")

					w.leave(excess)
					w.run(5 * time.Second)
					assert.Zero(t, w.backlog)
					late := w.add(40, time.Second, 0)
					w.run(10 * time.Second)
					assert.Zero(t, total(late).lacking)
				})
			})
		}
	}
}

func TestLosingHalfOfTheFleetCostsOnlyTopRenditions(t *testing.T) {
	w := newWorld(admission.Fleet, 200)
	w.settled(150, 0)
	w.resize(108)
	w.run(20 * time.Second)
	counts := levels(w.channels)
	assert.Equal(t, 150, counts[admission.Whole]+counts[admission.NoTop])
	assert.NotNil(t, w.Enter(w.now, admission.Channel{Name: "late"}, false), "room goes to those that are trimmed")

	w.resize(200)
	w.run(4 * time.Second)
	assert.Equal(t, 150, levels(w.channels)[admission.Whole])
	assert.Zero(t, total(w.channels).refused)
	assert.Less(t, w.worstDelay, 3*time.Second)
}

func TestChannelsAreSentAwayInOrderOnlyWhenTrimmingIsNotEnough(t *testing.T) {
	w := newWorld(admission.Fleet, 220)
	low, high := w.settled(100, -1), w.settled(100, 0)
	for _, step := range []struct {
		capacity  float64
		low, high admission.Level
	}{
		{185, admission.NoTop, admission.Whole},
		{140, admission.LowestAlone, admission.Whole},
		{85, admission.LowestAlone, admission.NoTop},
		{22, admission.Refused, admission.LowestAlone},
		{10, admission.Refused, admission.Refused},
		{140, admission.LowestAlone, admission.Whole},
		{220, admission.Whole, admission.Whole},
	} {
		w.resize(step.capacity)
		w.run(time.Minute)
		assert.Equal(t, step.low, worst(low), step)
		assert.Equal(t, step.high, worst(high), step)
		assert.NotEqual(t, admission.Refused, high[0].level, step)

		for _, c := range w.channels {
			c.changes = 0
		}
		w.run(2 * time.Minute)
		moved := slices.DeleteFunc(slices.Clone(w.channels), func(c *channel) bool { return c.changes == 0 })
		assert.LessOrEqual(t, len(moved), 10, step)
		assert.LessOrEqual(t, total(w.channels).changes, 2, step)
	}
}

func TestAHigherPriorityTakesTheRoomOfALower(t *testing.T) {
	eachResource(t, func(t *testing.T, w *world) {
		w.settled(300, 0)
		w.run(time.Minute)
		high := w.add(50, 10*time.Second, 1)
		w.run(time.Minute)
		assert.Zero(t, total(high).lacking)
		assert.Less(t, w.backlog, w.capacity)
	})
}

func TestAGatewayThatLosesCPURefusesItsNewestAndTakesThemBack(t *testing.T) {
	w := newWorld(admission.CPU, 200)
	w.settled(150, 0)
	w.capacity = 100
	w.run(40 * time.Second)
	counts := levels(w.channels)
	assert.Equal(t, 150, counts[admission.Whole]+counts[admission.Refused], "a rendition saves a gateway too little")
	assert.Greater(t, counts[admission.Whole], 80)
	assert.Zero(t, total(w.channels[:50]).lacking)

	w.capacity = 200
	w.run(5 * time.Second)
	assert.Equal(t, 150, levels(w.channels)[admission.Whole])
}

func TestABroadcastThatMovesHereIsKeptOutOnlyByAProvenShortage(t *testing.T) {
	w := newWorld(admission.Fleet, 200)
	w.settled(150, 0)
	w.stated = 150 // A gateway that has frozen still holds credit.
	w.run(time.Second)
	require.NotNil(t, w.Enter(w.now, admission.Channel{Name: "new"}, false))
	moved := w.add(40, time.Second, 0)
	for _, c := range moved {
		c.listed = 16
	}
	w.run(20 * time.Second)
	assert.Zero(t, total(moved).lacking)

	w.resize(20)
	w.run(20 * time.Second)
	assert.NotNil(t, w.Enter(w.now, admission.Channel{Name: "moving"}, true))
}

func TestMemoryGoesToChannelsThatGoOnAsTheyWere(t *testing.T) {
	w := newWorld(admission.Memory, 10)
	steady := w.settled(8, 0)
	fast, grown, steady := steady[0], steady[1], steady[2:]
	grown.bytes *= 5
	for range 30 {
		for range 5 {
			fast.due = w.now
			w.run(admission.ObserveEvery)
		}
	}
	late := w.add(1, 0, 0)[0]
	late.bytes *= 5
	w.run(10 * time.Second)
	assert.Zero(t, total(steady).lacking)
	for _, c := range []*channel{fast, grown, late} {
		assert.Positive(t, c.refused, c.Name)
	}
}

func TestOneChannelAlwaysFits(t *testing.T) {
	eachResource(t, func(t *testing.T, w *world) {
		w.stated = 0.1
		w.settled(1, 0)
		assert.Zero(t, total(w.channels).lacking)
	})
}

func TestAChannelThatFallsSilentGivesUpItsRoom(t *testing.T) {
	w := newWorld(admission.Memory, 10.5)
	silent := w.settled(10, 0)[0]
	require.Zero(t, w.Status().Headroom)
	silent.due = silent.due.Add(time.Hour)
	w.run(6 * time.Second)
	assert.InDelta(t, 1, w.Status().Headroom, 0)
	assert.Nil(t, w.Enter(w.now, admission.Channel{Name: "next"}, false))
}

func TestChannelsThatWereOnlyResentHereAfterAPauseTakeNoRoom(t *testing.T) {
	w := newWorld(admission.Memory, 110)
	w.settled(100, 0)
	for i := range 200 {
		require.Nil(t, w.Enter(w.now, admission.Channel{Name: fmt.Sprint("other-", i)}, true))
	}
	w.run(10 * time.Second)
	assert.Zero(t, total(w.channels).lacking)
}

func TestAnExcessDoesNotHurtThoseBeforeItBecauseOneChannelOutranksThem(t *testing.T) {
	w := newWorld(admission.Fleet, 200)
	w.settled(1, 1)
	before := w.settled(150, 0)
	w.add(5, 0, 0)
	w.run(time.Second)
	w.stated, w.hiccup = 100, 500*time.Millisecond // Late, but far from harmful.
	w.run(10 * time.Second)
	assert.Zero(t, total(before).lacking)
}

func TestALinkThatWasSlowForAWhileIsSoonTriedAgain(t *testing.T) {
	w := newWorld(admission.Link, 200)
	w.settled(100, 0)
	w.hiccup = 2 * time.Second
	w.run(5 * time.Second)
	require.Positive(t, total(w.channels).lacking)
	w.hiccup = 80 * time.Millisecond // It is never calm, and never late.
	w.run(8 * time.Second)
	assert.Equal(t, 100, levels(w.channels)[admission.Whole])
}

func TestANewChannelThatIsTooMuchWorkIsRefusedBeforeItsFirstJob(t *testing.T) {
	w := newWorld(admission.Fleet, 10)
	w.settled(8, 0)
	heavy := ladder
	heavy.Work *= 3
	require.Nil(t, w.Enter(w.now, admission.Channel{Name: "heavy"}, false))
	require.NotNil(t, w.Weigh(w.now, "heavy", heavy))
	require.Nil(t, w.Enter(w.now, admission.Channel{Name: "usual"}, false))
	require.Nil(t, w.Weigh(w.now, "usual", ladder))
}

func TestAStarvedGatewayShedsThoughItsDelayComesAndGoes(t *testing.T) {
	// A cut is as deep as the waits are long, and those that make no gap cost nobody.
	for waits, kept := range map[[4]time.Duration]int{{400, 150, 30, 500}: 400, {900, 900, 30, 900}: 250, {3200, 1200, 240, 4000}: 220} {
		w := newWorld(admission.CPU, 600)
		w.settled(400, 0)
		starve := func(seconds int) {
			for range seconds {
				for _, ms := range waits {
					w.hiccup = ms * time.Millisecond
					w.run(admission.ObserveEvery)
				}
			}
		}
		starve(1)
		assert.Equal(t, 400, w.Status().Channels[admission.Whole], "a second of it is a hiccup")
		starve(3)
		assert.InDelta(t, kept, levels(w.channels)[admission.Whole], 10, waits)
		assert.Equal(t, admission.Whole, worst(w.channels[:kept-10]), waits)
	}
}

func TestTheBacklogOfAnOutageSendsNobodyAway(t *testing.T) {
	w := newWorld(admission.Fleet, 200)
	w.add(80, 2*time.Second, 0)
	w.run(4 * time.Second)
	for _, c := range w.channels {
		c.due = c.due.Add(6 * time.Second) // No position can be had.
	}
	w.run(6 * time.Second)
	w.hiccup, w.stated = 2*time.Second, 60 // Other gateways' backlogs hold the credit.
	for _, c := range w.channels {
		c.due = w.now
	}
	w.run(4 * time.Second)
	w.hiccup, w.stated = 0, 190
	w.run(10 * time.Second)
	assert.Zero(t, total(w.channels).refused)
}

func TestTheLastToFitLeavesIfTheWorkersPromisedTooMuch(t *testing.T) {
	w := newWorld(admission.Fleet, 6.5)
	first := w.settled(4, 0)
	w.settled(2, 0)
	w.resize(5.5)
	w.run(15 * time.Second)
	assert.Equal(t, [admission.Levels]int{admission.Whole: 5, admission.Refused: 1}, levels(w.channels))
	assert.Zero(t, total(first).lacking)
}
