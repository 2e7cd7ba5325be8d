package readers

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Once more have come than the gateway takes in their patience, all who leave a first-in, first-out queue have given up.
func TestAStarvedGatewayServesAViewerWhoWaitsBeforeThoseWhoHaveLeft(t *testing.T) {
	const symptom = "its CPU went to viewers who had left"
	synctest.Test(t, func(t *testing.T) {
		_, dial, accept := newAcceptQueue(t, 100)
		const left, waits = "GET /hls/quiet/left" + restOfHead, "GET /hls/quiet/waits" + restOfHead
		for range 50 {
			require.NoError(t, dial(left).Close())
		}
		dial(waits)
		before := 0
		for accept() != waits {
			before++
		}
		require.Less(t, before, 5, symptom)
	})
}

// Each round of a starved gateway takes long. To hold viewers back for that would shed them in place of channels.
func TestViewersAreLetInWhileEveryRoundAnswersAllWhoWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := spentQueue()
		ask := func() {
			go func() { _ = q.wait(t.Context(), "news", connection{}, requestCost) }()
			time.Sleep(2 * closedAfter)
		}
		q.onTime = answersEach
		ask()
		q.round(time.Now(), requestCost)
		ask()
		require.False(t, q.late())

		ask()
		q.round(time.Now(), requestCost)
		q.round(time.Now(), requestCost)
		ask()
		require.True(t, q.late(), "a round has passed one over")
	})
}
