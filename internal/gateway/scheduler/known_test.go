package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// These ask for what the brief does. limits_test.go holds each to the bound that it has today.

func TestWithNoRefereeColludersListNoBytesThatFailedAtACutOffGateway(t *testing.T) {
	if knownbug.Fails(t, "the second gateway lists them") {
		return
	}
	w := partsWorld(t, 2)
	w.Disconnect(w.fleet[2].Worker)
	require.Zero(t, w.listedAfterFailingElsewhere(t), "the second gateway lists them")
}

func TestNoShownPartFailsALaterCheckThoughOnlyASampleIsChecked(t *testing.T) {
	if knownbug.Fails(t, "a shown part failed a check") {
		return
	}
	w := partsWorld(t, 3)
	o, log := w.streamPartsFor(checkedInFull, false)
	cheat, task := w.holder(o)
	task.spoilPart = wrongPart(0)
	w.run(segmentTime / 2)
	w.Disconnect(cheat.Worker)
	w.run(deadlines.Gap)
	require.Empty(t, log.wrong, "a shown part failed a check")
}

func TestWithNoRefereeACheatInASmallFleetGetsNoWorkTenSecondsAfterItsCheck(t *testing.T) {
	if knownbug.Fails(t, "the cheat still gets work") {
		return
	}
	w := warm(t, 3)
	d, cheat := w.loseReferee(), w.fleet[0]
	cheat.answer = lie
	for len(d.pairs) == 0 {
		w.offerWithTracker(d, segmentTime)
	}
	w.offerWithTracker(d, 10*time.Second)
	cheat.history = nil
	w.offerWithTracker(d, 10*time.Second)
	require.Zero(t, len(cheat.history), "the cheat still gets work") //nolint:testifylint // Empty would print every task.
}
