package ingest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// See journal/wrapped-numbers-restart.md.
func TestAnUploaderWhoseNumbersWrapKeepsItsBroadcast(t *testing.T) {
	const symptom = "it was replaced by itself"
	if knownbug.Fails(t, symptom) {
		return
	}
	withUploads(t, func(u *uploads) {
		const files, wrap = 8, 5
		for i := range files {
			next := time.Now().Add(2 * time.Second)
			u.ok(i%wrap, piece(i, 2000))
			time.Sleep(time.Until(next))
		}
		assert.Equal(u.t, slices.Repeat([]int{2000}, files), u.shape(), symptom)
	})
}
