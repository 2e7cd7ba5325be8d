package verify_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
)

func TestASecondExportRemovesWhatWasWithdrawn(t *testing.T) {
	t.Parallel()
	w, folder := newWithdrawal(t, "sss.", "720p"), t.TempDir()
	for _, files := range []verify.Files{w.before, w.after} {
		_, err := verify.Export(t.Context(), recordingtest.Network, w.id, files, folder)
		require.NoError(t, err)
	}
	require.NoFileExists(t, filepath.Join(folder, recordingtest.SegmentFile("720p", 1)))
	_, err := checkRecording(t, folder, 0)
	require.NoError(t, err)
}

func TestASecondExportReplacesADamagedSegment(t *testing.T) {
	t.Parallel()
	w, folder := newWithdrawal(t, "sss.", "720p"), t.TempDir()
	for range 2 {
		_, err := verify.Export(t.Context(), recordingtest.Network, w.id, w.before, folder)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(filepath.Join(folder, recordingtest.SegmentFile("720p", 0)), 1))
	}
}
