package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTicksAreFrequentOnlyWhileAListingWaits(t *testing.T) {
	w := newWorld(2, 1)
	w.run(time.Second)
	idle := w.TickInterval()
	o := w.stream(0)
	w.run(time.Second)
	require.Equal(t, judgeEvery, w.TickInterval())
	w.until(t, func() bool { return o.stage == ended })
	require.Equal(t, TickEvery, w.TickInterval())
	w.run(time.Second)
	require.Equal(t, idle, w.TickInterval())
}
