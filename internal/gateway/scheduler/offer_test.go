package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestAWorkerThatOffersNothingTakesNoRoomFromTheFleet(t *testing.T) {
	for _, inUse := range []bool{false, true} {
		w := newWorld(2, 1)
		if inUse {
			w.load(2, 10*time.Second)
		}
		w.run(time.Second)
		before := w.Fleet()
		for range 4 {
			f := w.join(Member{Operator: "idle", Rate: 1}, false)
			f.capacity, f.heldByOthers = maxCapacity, maxCapacity
		}
		w.run(2 * time.Second)
		after := w.Fleet()
		require.InDelta(t, before.Credit, after.Credit, 0.001)
		if inUse {
			require.InDelta(t, before.Capacity, after.Capacity, 0.001)
		}
	}
}

func TestAnOverstatementAddsLittleToTheFleet(t *testing.T) {
	w := warm(t, 5)
	before := w.Fleet().Credit
	w.join(Member{Operator: "boast"}, false).capacity = maxCapacity
	w.load(2, 10*time.Second)
	require.Less(t, w.Fleet().Credit, 2*before)
}

func TestWorkersAboveEveryCapOnAirHideNoShortage(t *testing.T) {
	w := warm(t, 1)
	for range 3 {
		w.join(Member{Operator: "dear", Rate: 2 * ticket.DefaultRateCap}, false)
	}
	w.Survey(ticket.DefaultRateCap)
	w.offer(20, 10*time.Second, w.stream)
	fleet := w.Fleet()
	require.InDelta(t, cores(w.fleet[0].capacity), fleet.Credit, 0.001)
	require.NotEmpty(t, fleet.Cuts)
}

func TestNoFinalRefusalRestsOnAMeasuredCapacity(t *testing.T) {
	w := newWorld(1, 0)
	w.fleet[0].capacity = work.Core / 10
	w.run(time.Second)
	require.Equal(t, 6*work.Core, w.Fleet().Largest)
}
