package recording_test

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
)

// storeWith returns a folder that has one recording, of that many packs of two entries.
func storeWith(t *testing.T, packs int) (*recording.Store, recording.Tip) {
	store, err := claim(t, t.TempDir(), recording.Credentials{}, network.Key())
	require.NoError(t, err)
	tip := recording.Begin(first, false)
	for range packs {
		pack := nextPack(tip, 2, false)
		require.NoError(t, store.Write(t.Context(), pack))
		tip = pack.Tip
	}
	return store, tip
}

func TestAFolderThatCannotBeListedIsNotTakenForEmpty(t *testing.T) {
	store, _ := storeWith(t, 1)
	folder := filepath.Join(store.Folder, first.Channel.Prefix())
	require.NoError(t, os.Rename(folder, folder+".away"))
	require.NoError(t, os.Symlink(folder, folder)) // Unlike a mode, a loop stops root too.
	_, err := store.Newest(t.Context(), first.Channel)
	require.Error(t, err)
	_, err = store.Head(t.Context(), first)
	require.NotErrorIs(t, err, recording.ErrNotFound)
}

func TestAStoreWithAnotherLabelIsNeitherBelievedNorChanged(t *testing.T) {
	store, tip := storeWith(t, 1)
	other, _ := storeWith(t, 1)
	require.NoError(t, os.Rename(store.Folder, filepath.Join(t.TempDir(), "away")))
	require.NoError(t, os.Symlink(other.Folder, store.Folder))
	_, err := store.Newest(t.Context(), first.Channel)
	for _, err := range []error{err, store.Write(t.Context(), nextPack(tip, 1, false)), store.Delete(t.Context(), first)} {
		require.ErrorContains(t, err, "mount or name the right one")
	}
	requireEntries(t, other, first, 2)
}

func TestALostStoreIsReplacedAsItsErrorSays(t *testing.T) {
	store, _ := storeWith(t, 1)
	require.NoError(t, os.RemoveAll(filepath.Join(store.Folder, "v1")))
	_, err := store.Newest(t.Context(), first.Channel)
	_, label, _ := strings.Cut(err.Error(), "create that file with ")
	require.NoError(t, os.Mkdir(filepath.Join(store.Folder, "v1"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(store.Folder, "v1/store.json"), []byte("\ufeff"+label+"\r\n"), 0o600))
	require.NoError(t, store.Write(t.Context(), nextPack(recording.Begin(first, false), 1, false)))
}

func TestAWriteThatLandsUnderATombstoneFails(t *testing.T) {
	inEachStore(t, func(t *testing.T, store *recording.Store) {
		pack := nextPack(recording.Begin(first, false), 1, false)
		require.NoError(t, store.Write(t.Context(), pack))
		require.NoError(t, store.Write(t.Context(), nextPack(pack.Tip, 1, false)))
		require.NoError(t, store.Delete(t.Context(), first))
		require.ErrorIs(t, store.Write(t.Context(), nextPack(pack.Tip, 5, false)), recording.ErrExists)
	})
}

// flickering says of every second request for packs that nothing is there.
type flickering struct {
	recording.Objects
	away bool
}

func (f *flickering) List(ctx context.Context, prefix string, token []byte, size int) ([]string, []byte, error) {
	if f.away = !f.away; f.away {
		return nil, nil, nil
	}
	return f.Objects.List(ctx, prefix, token, size)
}

func (f *flickering) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	if strings.HasSuffix(key, ".pack") {
		if f.away = !f.away; f.away {
			return nil, 0, fs.ErrNotExist
		}
	}
	return f.Objects.Read(ctx, key, offset, length)
}

func TestOneAnswerThatNothingIsThereIsNotBelieved(t *testing.T) {
	store, _ := storeWith(t, 2)
	store.Objects = &flickering{Objects: store.Objects}
	requireEntries(t, store, first, 4)
}

type neverListing struct{ recording.Objects }

func (neverListing) List(ctx context.Context, _ string, _ []byte, _ int) ([]string, []byte, error) {
	<-ctx.Done()
	return nil, nil, ctx.Err()
}

func TestAListingThatIsNeverAnsweredEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := storeWith(t, 1)
		store.Objects = neverListing{store.Objects}
		var last error
		for _, err := range store.Channels(context.Background(), "") {
			last = err
		}
		require.ErrorIs(t, last, context.DeadlineExceeded)
	})
}

// full takes a write only once some files have been removed.
type full struct {
	recording.Objects
	excess atomic.Int32
}

func (f *full) Create(ctx context.Context, key string, parts [][]byte) error {
	if f.excess.Load() > 0 {
		return recording.ErrFull
	}
	return f.Objects.Create(ctx, key, parts)
}

func (f *full) Remove(ctx context.Context, key string) error {
	err := f.Objects.Remove(ctx, key)
	if err == nil {
		f.excess.Add(-1)
	}
	return err
}

func TestARecordingIsDeletedFromAFullStore(t *testing.T) {
	for _, packs := range []int{1, 3} { // With one, the reserve makes room. With more, that is not enough.
		store, _ := storeWith(t, packs)
		require.NoError(t, store.KeepReserve(t.Context()))
		disk := &full{Objects: store.Objects}
		disk.excess.Store(int32(packs))
		store.Objects = disk
		require.NoError(t, store.Delete(t.Context(), first))
		head, err := store.Head(t.Context(), first)
		require.NoError(t, err)
		require.True(t, head.Deleted)
	}
}
