package recording_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

const dateOfFirstPack = 1_800_000_000_000

// flipEachBitOfAnOldHead does so in the last pack of a private recording.
func flipEachBitOfAnOldHead(t *testing.T, check func(store *recording.Store, sound, read *recording.Head)) {
	store, _ := storeWith(t, 0)
	tip := recording.Begin(first, true)
	for i, ready := range []bool{false, true} {
		tip.Written = dateOfFirstPack + 65_000*uint64(i)
		pack := nextPack(tip, 2-2*i, ready)
		require.NoError(t, store.Write(t.Context(), pack))
		tip = pack.Tip
	}
	path := filepath.Join(store.Folder, first.Channel.Prefix(), "fffffffe/fffffffd.pack")
	pack, err := os.ReadFile(path)
	require.NoError(t, err)
	const checksumBytes = 6
	headAt := int(binary.BigEndian.Uint64(pack[12:])) + checksumBytes
	binary.BigEndian.PutUint64(pack[12:], uint64(headAt))
	binary.BigEndian.PutUint32(pack[20:], uint32(len(pack)-headAt))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	read := func(pack []byte) *recording.Head {
		_, err := file.WriteAt(pack, 0)
		require.NoError(t, err)
		tip, err := store.Newest(t.Context(), first.Channel)
		require.NoError(t, err)
		return tip.Head
	}
	sound := read(pack)
	require.False(t, sound.Damaged)
	for bit := 8 * headAt; bit < 8*len(pack); bit++ {
		flipped := slices.Clone(pack)
		flipped[bit/8] ^= 1 << (bit % 8)
		check(store, sound, read(flipped))
	}
}

func TestNoFlippedBitInAnOldHeadErasesOrOpensARecordingOrStopsItsChannel(t *testing.T) {
	flipEachBitOfAnOldHead(t, func(store *recording.Store, sound, read *recording.Head) {
		require.NoError(t, read.Manifest.Verify(network.Key()))
		require.Equal(t, []any{true, false, sound.Next, sound.DurationMs}, []any{read.Private, read.Deleted, read.Next, read.DurationMs})
		written, err := store.WrittenAtLeast(t.Context(), read)
		require.NoError(t, err)
		require.GreaterOrEqual(t, written, uint64(dateOfFirstPack))
	})
}

func TestNoFlippedBitInAnOldHeadChangesHowItsRecordingIsDescribed(t *testing.T) {
	if knownbug.Fails(t, "it is believed") {
		return
	}
	flipEachBitOfAnOldHead(t, func(_ *recording.Store, sound, read *recording.Head) {
		require.Equal(t, []any{sound.Totals, sound.Ladder}, []any{read.Totals, read.Ladder}, "it is believed")
	})
}
