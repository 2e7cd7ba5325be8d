package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func (n *network) isPaused() bool { return must(n.admin.Sync(n.ctx, &pb.SyncRequest{})).Paused }

func TestEveryLoadOnNewMachinesStartsPaused(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stopAll()
	backup := n.replay("ledger-?")
	for _, suffix := range []string{".lost", ".lost-again"} {
		n.restore(backup, suffix)
		require.True(t, n.isPaused())
		require.Regexp(t, `its backup of 20\d\d-.*\nChannels can broadcast`, n.run("resume"))
		n.stopAll()
		n.start(n.members...)
		require.False(t, n.isPaused())
		require.True(t, must(n.admin.Inspect(n.ctx, &pb.InspectRequest{})).WithdrawalsHeld)
	}
}

// That release's own load of this file was not paused.
func TestABackupThatVersion7RestoredStartsPaused(t *testing.T) {
	t.Parallel()
	n := released(t, "6ed46092")
	n.restoreReleased("restored.backup")
	n.start(n.members...)
	require.True(t, n.isPaused())
	status, said := n.try("resume")
	require.Zero(t, status, said)
	require.False(t, n.isPaused())
}
