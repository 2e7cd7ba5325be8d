package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestALongStallOfTheOnlyHostMakesARunUnsound(t *testing.T) {
	w := newWorld(t)
	stall := add(w, &record.HostStall{Began: 2 * sec, Ended: 2500 * ms})
	assert.Empty(t, w.audit(t).Unsound)

	stall.Ended = 3 * sec
	result := w.audit(t)
	require.Len(t, result.Unsound, 1)
	assert.Contains(t, result.Unsound[0], "at most for 1s from 2s")

	w.run.ClockError = 250 * ms
	assert.Empty(t, w.audit(t).Unsound, "one of several hosts is a sick machine")
}

func TestAnInterruptedRunIsUnsoundAndLosesNoRecording(t *testing.T) {
	w := newWorld(t)
	w.run.Recorders = []string{"recorder-1"}
	assert.EqualValues(t, 1, w.audit(t).Rules[allRecorded].Broken)

	w.run.Unfinished = true
	result := w.audit(t)
	assert.Empty(t, result.Violations)
	assert.Len(t, result.Unsound, 1)
}

func TestALateGapOfAPositionThatNeverOpenedHasNoDateOfOpening(t *testing.T) {
	w := newWorld(t)
	w.lose(t, 2*sec)
	w.read(1, 9*sec, 9*sec+ms, *w.entry)
	violations := w.audit(t).Violations
	require.Len(t, violations, 1)
	assert.Contains(t, violations[0].Evidence, "position 1 was never seen to open, and was due at 8s")
}

func TestABanWhoseFindingIsMissingMakesARunUnsound(t *testing.T) {
	w := newWorld(t)
	w.catch()
	finding := w.events[len(w.events)-1]
	add(w, &record.Ban{Worker: other, After: sec, By: 2 * sec})
	assert.Empty(t, w.audit(t).Unsound)

	w.drop(finding)
	assert.Len(t, w.audit(t).Unsound, 1)
}

func TestAFullFirewallMakesARunUnsound(t *testing.T) {
	w := newWorld(t)
	w.run.FirewallOverflows = 1
	assert.Len(t, w.audit(t).Unsound, 1)
}
