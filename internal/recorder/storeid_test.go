package recorder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
)

func TestARecorderRemembersItsStoreAndLabelsNoOther(t *testing.T) {
	folder, file := t.TempDir(), filepath.Join(t.TempDir(), "store.json")
	start := func(location string) *StoreClaim {
		store, err := recording.Open(location, recording.Credentials{})
		require.NoError(t, err)
		claim := &StoreClaim{Store: store, Location: location, File: file}
		require.NoError(t, claim.Open(t.Context()))
		return claim
	}
	first := start(folder)
	require.NoDirExists(t, filepath.Join(folder, "v1"), "the ledger has not said that the network has no store")
	require.NoError(t, first.settle(t.Context(), ""))
	id := first.told()
	require.NotEmpty(t, id)
	require.NoError(t, first.settle(t.Context(), id))

	require.NoError(t, os.RemoveAll(filepath.Join(folder, "v1")))
	again := start(folder)
	require.Equal(t, id, again.told())
	require.NoError(t, again.settle(t.Context(), ""))
	require.NoError(t, again.settle(t.Context(), id))
	require.NoDirExists(t, filepath.Join(folder, "v1"))

	typo := start(t.TempDir())
	require.Empty(t, typo.told())
	require.ErrorContains(t, typo.refused(t.Context(), "", errors.New("another store")), "no recorder has used this location")
}
