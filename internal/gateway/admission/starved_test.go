package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/admission"
)

func TestAGatewayThatLosesMostOfItsCPUMakesNoGaps(t *testing.T) {
	w := newWorld(admission.CPU, 1000)
	w.settled(900, 0)
	w.run(time.Minute)
	w.worstDelay = 0

	w.resize(200)
	w.run(30 * time.Second)
	assert.Less(t, w.worstDelay, deadlines.Gap, "segments that were under way became gaps")
}

func TestABacklogThatGetsAllOfTheCPUSendsNobodyAway(t *testing.T) {
	w := newWorld(admission.CPU, 1000)
	w.settled(400, 0)
	w.run(time.Minute)
	w.worstDelay, w.backlog = 0, 2200

	w.run(20 * time.Second)
	assert.Greater(t, w.worstDelay, 2*time.Second)
	assert.Zero(t, w.Status().Steps[admission.Refused])
}

func TestASmallGatewayThatLagsShedsItsNewestChannelsAndTakesThemBack(t *testing.T) {
	w := newWorld(admission.CPU, 40)
	w.lags = true
	oldest := w.settled(5, 0)
	w.settled(19, 0)

	w.resize(15)
	w.run(3 * time.Minute)
	assert.Less(t, w.worstDelay, deadlines.Gap, "segments became gaps")
	assert.Zero(t, total(oldest).refused)

	w.resize(40)
	w.run(30 * time.Second)
	assert.Equal(t, 24, levels(w.channels)[admission.Whole])
}
