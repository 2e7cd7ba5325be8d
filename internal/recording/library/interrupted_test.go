package library_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
)

func TestASweepFinishesADeletionWhoseRecorderDiedAfterItsAnswer(t *testing.T) {
	w := newWorld(t)
	w.record(news, 1, "ss.")
	path := w.packs(news)[0]
	pack, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, w.store.Delete(t.Context(), recording.Ref{Channel: news, Number: 1}))
	require.NoError(t, os.WriteFile(path, pack, 0o600))
	w.sweep()
	require.NoFileExists(t, path)
}
