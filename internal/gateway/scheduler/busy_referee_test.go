package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestADoubtOutlastsABusyReferee(t *testing.T) {
	const symptom = "the doubt was neither judged nor filed"
	if knownbug.Fails(t, symptom) {
		return
	}
	outlasts := func(busy time.Duration) bool {
		w, docket := alone(t), new(countingDocket)
		referee := w.fleet[1]
		o := w.whole(0, func(o *outcome) { o.Docket = docket })
		w.until(t, func() bool { return o.done })
		referee.heldByOthers = referee.capacity
		w.run(segmentTime)
		w.doubt(o.jobs[3].accepted)
		w.run(busy)
		referee.heldByOthers, referee.history = 0, nil
		w.run(disputeFor)
		return len(referee.history) > 0 || docket.doubted > 0
	}
	require.True(t, outlasts(disputeFor/2))
	require.True(t, outlasts(2*disputeFor), symptom)
}
