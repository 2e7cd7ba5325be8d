package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestWindowNarrowsToWhatWasCarriedAndWidensAgain(t *testing.T) {
	w, now, cores := window{unit: 500}, time.Now(), work.Load{Capacity: 10_000, Credit: 10_000}
	w.waiting(now, 3000)
	w.waiting(now.Add(backedUpAfter/2), 3000)
	require.False(t, w.cleared(now.Add(backedUpAfter/2), 3000))
	require.Equal(t, cores, w.narrow(cores, 3000), "a burst is no back-up")

	w.waiting(now.Add(time.Second), 3000)
	w.waiting(now.Add(time.Second+backedUpAfter), 3000)
	require.EqualValues(t, 700, w.narrow(cores, 700).Credit)
	require.True(t, w.cleared(now.Add(2*time.Second), 1000))
	for held, room := range map[work.CPU]work.CPU{0: 1000, 300: 500, 700: 500, 900: 0, 1500: 0} {
		require.Equal(t, held+room, w.narrow(cores, held).Credit)
	}

	at := func(seconds time.Duration) time.Time { return now.Add(seconds * time.Second) }
	w.delivered(at(3), at(1), 500, cores.Capacity)
	require.EqualValues(t, 1000, w.limit, "a task from before the back-up ended proves nothing")
	w.waiting(at(4), 500)
	w.cleared(at(4).Add(slowAfter), 500)
	w.delivered(at(5), at(3), 500, cores.Capacity)
	require.EqualValues(t, 1125, w.limit)
	w.delivered(at(7), at(5), 1000, cores.Capacity)
	require.EqualValues(t, 4125, w.limit, "output no longer waits")
	w.delivered(at(9), at(7), 4000, cores.Capacity)
	require.Zero(t, w.limit)
}
