package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestAnotherCopyOfABackupThatWasLoadedBeforeStartsPaused(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	earlier, second := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "copy")
	n.tombola("ledger", "backup", earlier).ok()
	require.NoError(t, n.Ledgers[0].Stop(bounded(t)))
	first := n.replayed(earlier)
	require.NoError(t, os.Link(first, second))
	for _, path := range []string{first, second} {
		n.restorePaused(path)
		state, err := n.Admin.Sync(bounded(t), &v1.SyncRequest{})
		require.NoError(t, err)
		require.Equal(t, path == second, state.Paused, path)
	}
}
