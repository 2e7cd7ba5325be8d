package library_test

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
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

// dyingObjects are those of a recorder that dies at its first removal.
type dyingObjects struct {
	recording.Objects
	test context.Context
}

func (o dyingObjects) Remove(context.Context, string) error {
	<-o.test.Done()
	return o.test.Err()
}

func TestAnotherRecorderErasesWhatOneDeletedJustBeforeItDied(t *testing.T) {
	w := newWorld(t)
	r := w.record(news, 1, "ss.")
	path := w.packs(news)[0]
	w.store.Objects = dyingObjects{w.store.Objects, t.Context()}
	require.NoError(t, w.delete(r))
	require.FileExists(t, path)

	store, err := recording.Open(w.store.Folder, recording.Credentials{})
	require.NoError(t, err)
	_, err = store.Claim(t.Context(), recordingtest.Network)
	require.NoError(t, err)
	w.library = recordingtest.NewLibrary(store, store, w.ledger)
	w.sweep()
	require.NoFileExists(t, path)
}
