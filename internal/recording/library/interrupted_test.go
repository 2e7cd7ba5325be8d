package library_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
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

func TestTwoSweepsLeaveNothingOfADeletedChannel(t *testing.T) {
	w := newWorld(t)
	w.record(news, 1, "s.")
	w.record(news, 2, "s")
	w.record(news, recording.FirstClip, "s.")
	unfinished := recordingtest.Begin(t, w.store, news, recording.FirstClip+1).Write("s")
	w.ledger.states[news] = pb.GetRetentionResponse_STATE_DELETED
	folder := filepath.Join(w.store.Folder, news.Prefix())
	w.sweep()
	w.sweep()
	require.NoDirExists(t, folder)

	_, err := w.store.WriteMP4(t.Context(), unfinished.Head, [][]byte{[]byte("a late write")})
	require.NoError(t, err)
	w.sweep()
	require.NoDirExists(t, folder)
}
