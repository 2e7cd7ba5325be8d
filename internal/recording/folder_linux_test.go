package recording_test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACallOnAFolderThatHangsEndsWithItsContext(t *testing.T) {
	store, _ := storeWith(t, 1)
	label := filepath.Join(store.Folder, "v1/store.json")
	require.NoError(t, os.Remove(label))
	require.NoError(t, syscall.Mkfifo(label, 0o600)) // Opening it waits for a writer.
	wake := func() {
		if writer, err := os.OpenFile(label, os.O_RDWR, 0); err == nil {
			writer.Close()
		}
	}
	defer wake()
	defer time.AfterFunc(20*time.Second, wake).Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := store.Head(ctx, first)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
