package ingest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// See journal/bugs/uploads/held-laps-are-miscounted.md.
func TestALapThatIsMissingAmongHeldUploadsGetsItsGaps(t *testing.T) {
	const symptom = "the gaps are out by a lap"
	if knownbug.Fails(t, symptom) {
		return
	}
	withUploads(t, func(u *uploads) {
		send := func(i int) { u.ok(i%4, lossySender{}.file(i)) }
		for i := range 9 {
			send(i)
			time.Sleep(2 * time.Second)
		}
		time.Sleep(12 * time.Second)
		send(9)
		send(15)
		assert.Equal(u.t, positionsBut(16, 10, 11, 12, 13, 14), u.positions(), symptom)
	})
}
