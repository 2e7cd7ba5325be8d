package admission_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/admission"
)

const backlogLimit = 12

// carrying returns a gateway with so many channels, whose workers have room for so many in all.
func carrying(channels int, capacity float64) *world {
	w := newWorld(admission.Fleet, capacity/0.95)
	w.add(channels, 10*time.Second, 0)
	w.run(30 * time.Second)
	return w
}

func (w *world) lend(channel string, segments int) int {
	return w.LendForBacklog(w.now, channel, segments, backlogLimit)
}

func TestABacklogGetsWhatTheWorkersCanMakeInFourSeconds(t *testing.T) {
	for capacity, want := range map[float64]int{1.05: 0, 2.1: 0, 2.6: 1, 3.1: 2, 100: 8} {
		assert.Equal(t, want, carrying(1, capacity).lend("0", 8), "with room for %g channels", capacity)
	}
}

func TestBacklogsThatComeTogetherShareTheRoomUntilTheirDeadline(t *testing.T) {
	w, total := carrying(80, 100), 0
	for _, c := range w.channels {
		total += w.lend(c.Name, 4)
	}
	assert.Equal(t, 12, total, "this gateway has two fifths of 20 spare channels, and each backlog takes three")
	assert.Zero(t, w.lend("79", 4))
	w.run(deadlines.Gap)
	assert.Equal(t, 4, w.lend("79", 4))
}

func TestOneChannelCannotBorrowAllTheRoom(t *testing.T) {
	w := carrying(2, 100)
	assert.Equal(t, backlogLimit, w.lend("0", 1000))
	assert.Zero(t, w.lend("0", 1))
	assert.Zero(t, w.lend("1", -1))
	assert.Equal(t, 4, w.lend("1", 4))
}

func TestAChannelThatAStallHasTakenOffAirCountsBesideItsBacklog(t *testing.T) {
	w := carrying(1, 3.1)
	w.channels = nil
	w.run(15 * time.Second)
	assert.Equal(t, 2, w.lend("0", 8))
}

func TestNothingIsLentWithoutWorkers(t *testing.T) {
	w := carrying(1, 100)
	w.resize(math.Inf(1))
	w.run(time.Second)
	assert.Zero(t, w.lend("0", 4))
}
