package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// journal/decisions/checks/what-checks-cannot-promise.md says why these stay open.

func TestNoShownPartFailsALaterCheck(t *testing.T) {
	const symptom = "a referee refuted parts that had been shown"
	if knownbug.Fails(t, symptom) {
		return
	}
	w := partsWorld(t, 3)
	o, log := w.streamParts()
	cheat, task := w.holder(o)
	task.spoilPart = wrongPart(0)
	w.run(segmentTime / 2)
	w.Disconnect(cheat.Worker)
	w.run(deadlines.Gap)
	requireComplete(t, o)
	require.Empty(t, log.wrong, symptom)
}

func TestACheatGetsNoWorkTenSecondsAfterItsCheckThoughNoRefereeIsThere(t *testing.T) {
	const symptom = "the cheat still gets work"
	if knownbug.Fails(t, symptom) {
		return
	}
	w := warm(t, 3)
	w.Disconnect(w.fleet[3].Worker)
	o := w.stream(0, func(o *outcome) { o.CheckPercent = 100 })
	cheat, task := w.holder(o)
	lie(task)
	w.until(t, func() bool { return cheat.accusations > 0 })
	w.run(10 * time.Second)
	cheat.history = nil
	w.load(24, segmentTime)
	require.Zero(t, len(cheat.history), symptom) //nolint:testifylint // Empty would print every task.
}

func TestBytesThatFailedAtAGatewayWhichReachesNobodyAreNotListedAtAnotherThatHasNoReferee(t *testing.T) {
	const symptom = "the second gateway lists them"
	if knownbug.Fails(t, symptom) {
		return
	}
	second := partsWorld(t, 2)
	second.Disconnect(second.fleet[2].Worker)
	require.Zero(t, second.listedAfterFailingElsewhere(t), symptom)
}
