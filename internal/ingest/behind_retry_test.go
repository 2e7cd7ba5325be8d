package ingest_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// The late file is dated by its own arrival, so the punctual one seems to be ahead of real time. See journal/bugs/uploads/upload-behind-a-late-one.md.
func TestAPunctualUploadKeepsItsDeadlineBehindALateOne(t *testing.T) {
	const symptom = "its 6 s began after it arrived"
	if knownbug.Fails(t, symptom) {
		return
	}
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 2000))
		time.Sleep(4 * time.Second)
		sent := time.Now()
		var punctual sync.WaitGroup
		punctual.Go(func() { u.ok(2, piece(2, 2000)) })
		time.Sleep(200 * time.Millisecond)
		u.ok(1, piece(1, 2000))
		punctual.Wait()
		assert.WithinDuration(u.t, sent, u.listed()[2].Ingested, 0, symptom)
	})
}
