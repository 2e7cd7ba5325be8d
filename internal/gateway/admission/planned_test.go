package admission_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/gateway/admission"
)

func TestAPlannedCutSendsAwayExactlyItsNewcomersThoughSegmentsWait(t *testing.T) {
	for _, leave := range []int{0, 1, 3} {
		w := newWorld(admission.Fleet, 46)
		w.settled(36, 0)
		w.add(5, time.Second, 0)
		w.run(4 * time.Second)
		var readings [admission.Resources]admission.Reading
		readings[admission.Memory].Estimate = math.Inf(1)
		readings[admission.Fleet] = admission.Reading{Estimate: float64(41 - leave), Busy: 1, Delay: 600 * time.Millisecond, Planned: true}
		for range 8 {
			w.now = w.now.Add(admission.ObserveEvery)
			w.Observe(w.now, readings)
		}
		assert.EqualValues(t, leave, w.Status().Steps[admission.Refused])
	}
}
