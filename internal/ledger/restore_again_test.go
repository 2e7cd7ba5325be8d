package ledger_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestOneMachineThatHasLoadedABackupBeforeIsEnoughToPause(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stopAll()
	backup := n.replay("ledger-?")
	for _, survivor := range slices.Repeat(n.members, 2) { // Any may lead.
		n.stopAll()
		path := t.TempDir() + "/restored.backup"
		require.NoError(t, os.WriteFile(path, backup, 0o600))
		for _, m := range append([]raft.Member{survivor}, n.members...) {
			require.NoError(t, os.RemoveAll(n.path(m.Name)))
			require.NoError(t, ledger.RestoreFile(n.path(m.Name), m.Name, n.members, path))
		}
		n.start(n.members...)
		require.True(t, must(n.gateway.Sync(n.ctx, &pb.SyncRequest{})).Paused)
	}
}

func TestASecondLoadOnNewMachinesAloneStartsPaused(t *testing.T) {
	t.Parallel()
	const symptom = "nothing tells it from a first load"
	if knownbug.Fails(t, symptom) {
		return
	}
	n := newNetwork(t)
	n.stopAll()
	backup := n.replay("ledger-?")
	n.restore(backup, ".lost")
	n.restore(backup, ".lost-again")
	require.True(t, must(n.gateway.Sync(n.ctx, &pb.SyncRequest{})).Paused, symptom)
}
