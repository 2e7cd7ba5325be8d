package recording_test

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// cutPack leaves that many bytes of one of the first recording's.
func cutPack(t *testing.T, store *recording.Store, pack uint32, size int) {
	key := fmt.Sprintf("%sfffffffe/%08x.pack", first.Channel.Prefix(), ^pack)
	r, _, err := store.Objects.Read(t.Context(), key, 0, -1)
	require.NoError(t, err)
	defer r.Close()
	data, err := io.ReadAll(r)
	require.NoError(t, err)
	require.NoError(t, store.Objects.Remove(t.Context(), key))
	require.NoError(t, store.Objects.Create(t.Context(), key, [][]byte{data[:size]}))
}

func TestARecordingIsContinuedFromItsLastPackThatReads(t *testing.T) {
	inEachStore(t, func(t *testing.T, store *recording.Store) {
		pack := nextPack(recording.Begin(first, false), 2, false)
		require.NoError(t, store.Write(t.Context(), pack))
		for _, size := range []int{0, 10, 100} {
			tip, err := store.Newest(t.Context(), first.Channel)
			require.NoError(t, err)
			require.NoError(t, store.Write(t.Context(), nextPack(tip, 3, false)))
			cutPack(t, store, requireEntries(t, store, first, 5).Pack, size)
			requireEntries(t, store, first, 2)
		}
	})
}

func TestARecordingOfWhichNoPackReadsIsErased(t *testing.T) {
	store, _ := storeWith(t, 1)
	cutPack(t, store, 1, 100)
	require.NoError(t, store.Delete(t.Context(), first))
	folder := first.Channel.Prefix() + "fffffffe/"
	left, _, err := store.Objects.List(t.Context(), folder, nil, 10)
	require.NoError(t, err)
	require.Equal(t, []string{folder + "fffffffd.pack"}, left)
}

func TestNoFlippedBitInAPackChangesItsHead(t *testing.T) {
	store, tip := storeWith(t, 1)
	before, err := store.Head(t.Context(), first)
	require.NoError(t, err)
	before.Pack, before.Damaged = 2, true
	require.NoError(t, store.Write(t.Context(), nextPack(tip, 0, true)))
	sound, err := store.Head(t.Context(), first)
	require.NoError(t, err)
	file, err := os.OpenFile(filepath.Join(store.Folder, first.Channel.Prefix(), "fffffffe/fffffffd.pack"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	pack, err := io.ReadAll(file)
	require.NoError(t, err)
	for bit := range 8 * len(pack) {
		flipped := slices.Clone(pack)
		flipped[bit/8] ^= 1 << (bit % 8)
		_, err := file.WriteAt(flipped, 0)
		require.NoError(t, err)
		head, err := store.Head(t.Context(), first)
		require.NoError(t, err, "bit %d", bit)
		require.Contains(t, []*recording.Head{sound, before}, head, "bit %d", bit)
	}
}

// afterADamagedWithdrawal reports whether a recording whose last pack withdrew a rendition has it again.
func afterADamagedWithdrawal(t *testing.T, ready bool) (isBack bool) {
	store, tip := storeWith(t, 1)
	pack := nextPack(tip, 1, ready)
	require.NoError(t, store.Write(t.Context(), pack))
	require.NoError(t, store.Write(t.Context(), pack.Withdrawing([]proof.Withdrawn{{Rendition: "360p"}}).SignAlone(network.Key(), recorder)))
	cutPack(t, store, 3, 100)
	tip, err := store.Newest(t.Context(), first.Channel)
	require.NoError(t, err)
	require.Equal(t, pack.Next, tip.Next)
	return !tip.Deleted && !tip.Manifest.IsWithdrawn(0, "360p")
}

func TestADamagedPackBringsNoWithdrawnVideoBack(t *testing.T) {
	require.False(t, afterADamagedWithdrawal(t, true))
}

func TestALiveRecordingsDamagedPackBringsNoWithdrawnVideoBack(t *testing.T) {
	require.False(t, afterADamagedWithdrawal(t, false), "the video is back")
}

func TestAFullPageOutlastsItsPack(t *testing.T) {
	inEachStore(t, func(t *testing.T, store *recording.Store) {
		filling := nextPack(recording.Begin(first, false), 2*proof.PageEntries+1, false)
		require.NoError(t, store.Write(t.Context(), filling))
		require.NoError(t, store.Write(t.Context(), nextPack(filling.Tip, 1, true)))
		cutPack(t, store, 1, int(filling.Pages[0].Offset)+1)
		requireEntries(t, store, first, 2*proof.PageEntries+2)
	})
}

// badSector is a store in which the keys that end one way give I/O errors.
type badSector struct {
	recording.Objects
	suffix string
}

func (b *badSector) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	if strings.HasSuffix(key, b.suffix) {
		return nil, 0, &fs.PathError{Op: "read", Path: key, Err: syscall.EIO}
	}
	return b.Objects.Read(ctx, key, offset, length)
}

func TestAnIOErrorIsDamageOnlyIfItLastsWhileTheStoreWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := storeWith(t, 2)
		disk := &badSector{Objects: store.Objects}
		store.Objects = disk
		for _, disk.suffix = range slices.Concat(slices.Repeat([]string{""}, 4), slices.Repeat([]string{"fffffffd.pack"}, 3)) {
			_, err := store.Newest(t.Context(), first.Channel)
			require.ErrorIs(t, err, syscall.EIO)
			time.Sleep(10*time.Minute + time.Second)
		}
		tip, err := store.Newest(t.Context(), first.Channel)
		require.NoError(t, err)
		require.NoError(t, store.Write(t.Context(), nextPack(tip, 3, false)))
		requireEntries(t, store, first, 5)
	})
}
