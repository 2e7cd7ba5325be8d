package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/gateway/admission"
)

func TestRefusedChannelsAreBackWithinFiveSecondsOfAShortagesEnd(t *testing.T) {
	for _, left := range []float64{15, 40, 100} {
		for _, lasting := range []time.Duration{15 * time.Second, 40 * time.Second, 3 * time.Minute} {
			t.Run(fmt.Sprint(left, " for ", lasting), func(t *testing.T) {
				eachResource(t, func(t *testing.T, w *world) {
					w.settled(170, 0)
					w.resize(left)
					w.run(lasting)
					w.resize(200)
					w.backlog = 0 // The shortage lasts as long as its backlog.
					w.run(5 * time.Second)
					assert.Zero(t, levels(w.channels)[admission.Refused])
				})
			})
		}
	}
}
