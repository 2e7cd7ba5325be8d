package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func TestChannelsThatFillTheCheapWorkersKeepNobodyFromTheExpensiveOnes(t *testing.T) {
	w := newWorld(admission.Fleet, 10)
	w.Cover(50, []scheduler.Tier{{Rate: 100, Credit: 3.5}, {Rate: 300, Credit: 50}})
	thrifty := w.settled(20, 0)
	require.Positive(t, levels(thrifty)[admission.Refused])

	enter := func(name string, limit int) *admission.Refusal {
		return w.Enter(w.now, admission.Channel{Name: name, RateCap: 50 << limit}, false)
	}
	require.NotNil(t, enter("thrifty", 0))
	for _, name := range []string{"a", "b", "c"} {
		require.Nil(t, enter(name, 2))
	}
	require.NotNil(t, enter("one too many", 2))
	require.Nil(t, enter("generous", 3))

	w.resize(5)
	for range 20 {
		w.Segment(w.now, "a", ladder)
		w.run(time.Second)
		_, refusal := w.Check(w.now, admission.Channel{Name: "a", RateCap: 200})
		require.Nil(t, refusal, "it is sent away for a shortage of workers that it does not need")
	}
}

// fullOfThrifty returns a world whose cheap workers are full, and a way to start channels under higher caps.
func fullOfThrifty(tiers ...scheduler.Tier) (*world, func(count int, limit ticket.Rate) []*channel) {
	w := newWorld(admission.Fleet, 10)
	w.Cover(50, tiers)
	w.settled(20, 0)
	return w, func(count int, limit ticket.Rate) []*channel {
		channels := w.add(count, time.Second, 0)
		for i, c := range channels {
			c.Name, c.RateCap, c.elsewhere = fmt.Sprint(limit, "-", i), limit, true
		}
		w.run(90 * time.Second)
		return channels
	}
}

func TestGenerousChannelsKeepNobodyFromWorkersThatTheyDoNotNeed(t *testing.T) {
	_, start := fullOfThrifty(scheduler.Tier{Rate: 100, Credit: 3.5}, scheduler.Tier{Rate: 300, Credit: 50})
	require.Zero(t, levels(start(20, 300))[admission.Refused])
	require.Equal(t, 2, levels(start(5, 100))[admission.Refused])
}

func TestExpensiveWorkersThatAreOverfullSendChannelsAwayWhileCheapOnesAreFullToo(t *testing.T) {
	w, start := fullOfThrifty(scheduler.Tier{Rate: 100, Credit: 50})
	rich := start(40, 100)
	w.resize(1)
	w.Cover(50, []scheduler.Tier{{Rate: 100, Credit: 3.3}})
	w.run(10 * time.Second)
	require.Zero(t, levels(rich)[admission.Refused], "other gateways may have the credit for a moment")

	w.Cover(50, []scheduler.Tier{{Rate: 100, Credit: 3.3, Overfull: true}})
	w.run(time.Second)
	w.Cover(50, []scheduler.Tier{{Rate: 100, Credit: 3.3}})
	w.run(20 * time.Second)
	require.Equal(t, 20, levels(rich)[admission.Refused], "the lowest renditions of 20 fit")
}

func TestNewcomersThatExpensiveWorkersCannotCarryWholeAreSentAway(t *testing.T) {
	w, _ := fullOfThrifty(scheduler.Tier{Rate: 100, Credit: 50})
	rich := w.add(10, time.Second, 0)
	for _, c := range rich {
		c.RateCap, c.elsewhere = 100, true
	}
	w.run(2 * segmentTime)
	require.Zero(t, levels(rich)[admission.Refused])
	// Other gateways have promised the same room.
	w.Cover(50, []scheduler.Tier{{Rate: 100, Credit: 6.6, Trimmed: true}})
	w.run(2 * segmentTime)
	require.Equal(t, 4, levels(rich)[admission.Refused])
}

func TestFullCheapWorkersKeepNoChannelOfTheExpensiveOnesNew(t *testing.T) {
	for credit, want := range map[float64]bool{50: false, 2.4: true} {
		w, _ := fullOfThrifty(scheduler.Tier{Rate: 100, Credit: credit})
		w.resize(7) // The cheap ones are short, too.
		var rich *channel
		for _, rich = range w.add(2, time.Second, 0) {
			rich.RateCap, rich.elsewhere = 100, true
		}
		w.run(12 * time.Second)
		require.Zero(t, rich.refused)
		require.Equal(t, want, rich.newcomer, "with a credit of %v", credit)
	}
}
