package segmenter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// See journal/bugs/timestamps/tries-at-hidden-steps.md.

func TestSoundIsInSyncSoonAfterAStepBackLateInALongPause(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the sync at") {
		return
	}
	mixture{film: 2, bundle: 1, lag: 396, pauses: spans{{7215, 2119}}, jumps: spans{{8939, -2124}}}.play(t, closedFilms(t))
}

func TestSoundIsInSyncSoonAfterALongStepBackThatBFramesHide(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the sync at") {
		return
	}
	mixture{film: 2, bundle: 4, lag: 55, pauses: spans{{5327, 1262}}, jumps: spans{{5811, -1271}}}.play(t, films(t))
}

func TestAStepBackLateInALongPauseShowsNoPictureTwice(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "but has 2") {
		return
	}
	mixture{film: 3, bundle: 4, lag: 208, pauses: spans{{7196, 2486}}, jumps: spans{{9570, -2429}}}.play(t, closedFilms(t))
}

func TestALeapEarlyInAPauseMakesOneDiscontinuity(t *testing.T) {
	t.Parallel()
	mixture{film: 1, bundle: 1, lag: -153, pauses: spans{{6596, 5972}}, jumps: spans{{7029, 8533}}}.play(t, closedFilms(t))
}

func TestUploadsWhoseSoundIsSecondsLateBeginWithBothTracks(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the sound begins in a later segment") {
		return
	}
	require.Zero(t, upload(t, shoot(t, 30, pyramid).inFiles(1, -3000)).discontinuities, "the sound begins in a later segment")
}
