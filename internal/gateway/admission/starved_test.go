package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// busyGateway has CPU for 1,000 channels, and so many on air. It knows how much it uses, and how many segments wait.
func busyGateway(channels int) *world {
	w := newWorld(admission.CPU, 1000)
	w.amend = func(r *admission.Reading) {
		r.Used, r.Lag = r.Busy*w.capacity*unit[admission.CPU], r.Delay/8
		r.Estimate = 0.1 * w.capacity * unit[admission.CPU] // It goes by what is used or free.
		w.Unlisted.Store(int64(w.backlog / segmentTime.Seconds()))
	}
	w.settled(channels, 0)
	w.run(time.Minute)
	w.worstDelay = 0
	return w
}

func TestAGatewayThatLosesHalfOfItsCPURefusesBeforeItMakesGaps(t *testing.T) {
	for _, channels := range []int{700, 800, 900} {
		t.Run(fmt.Sprint(channels), func(t *testing.T) {
			w := busyGateway(channels)
			w.resize(500)
			w.run(10 * time.Second)
			for range 60 {
				w.run(time.Second)
				require.InDelta(t, 450, levels(w.channels)[admission.Whole], 150, "about as many stay on air as fit")
			}
			assert.Less(t, w.worstDelay, deadlines.Gap/2, "the slowest segments wait twice the mean")

			w.resize(1000)
			w.run(5 * time.Second)
			assert.Equal(t, channels, levels(w.channels)[admission.Whole])
		})
	}
}

func TestAGatewayThatLosesMostOfItsCPUMakesNoGaps(t *testing.T) {
	if knownbug.Fails(t, "segments that were under way became gaps") {
		return
	}
	w := busyGateway(900)
	w.resize(200)
	w.run(30 * time.Second)
	assert.Less(t, w.worstDelay, deadlines.Gap, "segments that were under way became gaps")
}

func TestAStarvedGatewayTakesNoChannelFromAnother(t *testing.T) {
	w := busyGateway(800)
	w.resize(650)
	w.run(3 * time.Second)
	require.Zero(t, w.Status().Steps[admission.Refused], "it has not had to cut yet")
	assert.NotNil(t, w.Enter(w.now, admission.Channel{Name: "moving"}, true))
}

func TestABacklogThatGetsAllOfTheCPUSendsNobodyAway(t *testing.T) {
	w := busyGateway(400)
	w.backlog = 2200
	w.run(20 * time.Second)
	require.Greater(t, w.worstDelay, 2*time.Second)
	assert.Zero(t, w.Status().Steps[admission.Refused])
}

func TestAGatewayThatWaitsForTheLedgerOnABusyMachineIsNotStarved(t *testing.T) {
	w := busyGateway(800)
	usual := w.amend
	w.amend = func(r *admission.Reading) {
		r.Used, r.Busy, r.Delay = 200*unit[admission.CPU], 1, time.Second
		w.Unlisted.Add(100)
	}
	w.run(2500 * time.Millisecond)
	w.amend = usual
	w.run(10 * time.Second)
	assert.Zero(t, w.Status().Steps[admission.Refused])
}

func TestAPauseIsNotTakenForStarvation(t *testing.T) {
	for pause, staleReadings := range map[time.Duration]int{700 * time.Millisecond: 4, 3 * time.Second: 7} {
		w := busyGateway(400)
		usual := w.amend
		w.amend = func(r *admission.Reading) {
			usual(r)
			if staleReadings--; staleReadings >= 0 {
				r.Used /= 10
			}
		}
		w.now, w.backlog = w.now.Add(pause), 2200
		w.run(20 * time.Second)
		assert.Zero(t, w.Status().Steps[admission.Refused], pause)
	}
}

func TestStarvationIsNotTakenForOnePauseAfterAnother(t *testing.T) {
	w := busyGateway(800)
	w.resize(300)
	for range 3 {
		w.now = w.now.Add(time.Second)
		w.run(time.Second)
	}
	assert.Greater(t, w.Status().Channels[admission.Refused], 500)
}

func TestChannelsAreSoonBackAfterEachOfSeveralLossesOfCPU(t *testing.T) {
	w := busyGateway(850)
	for range 3 {
		w.resize(300)
		w.run(7 * time.Second)
		w.resize(1000)
		w.run(5 * time.Second)
		require.Equal(t, 850, levels(w.channels)[admission.Whole])
		w.run(2 * time.Second)
	}
}

func TestAHigherPriorityEntersASwampedGateway(t *testing.T) {
	w := busyGateway(850)
	w.resize(550)
	for w.Status().Steps[admission.Refused] == 0 {
		w.run(admission.ObserveEvery)
	}
	assert.Nil(t, w.Enter(w.now, admission.Channel{Name: "news", Priority: 1}, false))
}
