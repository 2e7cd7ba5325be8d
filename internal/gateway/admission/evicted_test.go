package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/admission"
)

func TestANewcomerThatWasSentAwayDoesNotPassForEstablishedAtAnotherGateway(t *testing.T) {
	first, second := newWorld(admission.Fleet, 6.5), newWorld(admission.Fleet, 6.5)
	first.settled(6, 0)
	second.settled(6, 0)
	first.resize(5.5)
	first.run(5 * time.Second)
	require.Equal(t, []string{"5"}, first.Evicted())

	second.EvictedElsewhere(second.now, []string{"evicted"})
	require.NotNil(t, second.Enter(second.now, admission.Channel{Name: "evicted"}, true))
	require.Equal(t, []string{"evicted"}, second.Evicted(), "a third gateway must hear of it too")

	require.Nil(t, second.Enter(second.now, admission.Channel{Name: "quick"}, true))
	require.False(t, second.Segment(second.now, "quick", ladder))
	second.EvictedElsewhere(second.now, []string{"quick"})
	require.True(t, second.Segment(second.now, "quick", ladder), "it came before the news")
}

// Ladders cost less while a worker is half empty, so a fleet that is filling overstates its room.
func TestTheLastToEnterABusyFleetLeavesThoughThereSeemedToBeRoom(t *testing.T) {
	w := newWorld(admission.Fleet, 10.5)
	w.stated = 14
	first := w.settled(9, 0)
	w.add(1, 0, 0)
	w.run(time.Second)
	w.resize(10.5)
	w.run(20 * time.Second)
	w.resize(9.5)
	w.run(15 * time.Second)
	require.Equal(t, [admission.Levels]int{admission.Whole: 9, admission.Refused: 1}, levels(w.channels))
	require.Zero(t, total(first).lacking)
}
