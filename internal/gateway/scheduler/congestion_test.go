package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChecksThatNoWorkerCanTakeShareOneAttemptOnAReferee(t *testing.T) {
	w := warm(t, 1)
	o := w.stream(0, func(o *outcome) { o.Resent = true })
	require.Len(t, o.attempts, 2)
	w.run(segmentTime + time.Second)
	requireComplete(t, o)
}

func TestLagIsNoFailureWhileTheFleetIsCongested(t *testing.T) {
	for _, congested := range []bool{false, true} {
		w := warm(t, 1)
		slow := w.fleet[0]
		slow.slow = 20
		o := w.stream(0, func(o *outcome) { o.Resent = true })
		w.until(t, func() bool {
			if congested {
				w.congestedAt = w.clock
			}
			return o.done
		})
		requireComplete(t, o)
		require.Equal(t, congested, slow.failures == 0)
	}
}
