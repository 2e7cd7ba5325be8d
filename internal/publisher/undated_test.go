package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A gateway that takes an old header for a fresh one dates its lease too late. If the segment's end then never comes, its gap is as late.
func TestAHeaderAgesInTheSocketOfAGatewayThatItsSenderNeverMet(t *testing.T) {
	const symptom = "the old header was taken for a fresh one"
	if knownbug.Fails(t, symptom) {
		return
	}
	withFleet(t, 1, func(f *fleet) {
		stranger := f.gateways[0]
		stranger.set(behaviour{pausedUntil: time.Now().Add(1500 * time.Millisecond)})
		f.streamed(f.sender("show.secret"), 100, stranger)
		assert.Zero(f.t, stranger.followedFor(), symptom)
	})
}
