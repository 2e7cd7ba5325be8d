package library_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestAReadyRecordingOfOnlyGapsHasAPlaylist(t *testing.T) {
	if knownbug.Fails(t, "its playlist is missing") {
		return
	}
	w := newWorld(t)
	_, err := w.read(w.recordVideo("g.", false), library.IndexFile)
	require.NoError(t, err, "its playlist is missing")
}
