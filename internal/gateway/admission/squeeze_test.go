package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// The work that piles up is 1,000 channels' for a second, which the spare CPU would clear in 2.5 s.
func TestASqueezeOfTwoSecondsRefusesNobody(t *testing.T) {
	if knownbug.Fails(t, "segments were refused for a backlog that would have passed") {
		return
	}
	w := newWorld(admission.CPU, 1100)
	w.lags = true
	w.settled(700, 0)
	w.resize(200)
	w.run(2 * time.Second)
	w.resize(1100)
	w.run(20 * time.Second)
	assert.Zero(t, total(w.channels).refused, "segments were refused for a backlog that would have passed")
}
