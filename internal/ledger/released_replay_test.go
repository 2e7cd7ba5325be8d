package ledger_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/raft/storage"
)

// In the archive of 0855db6f, "backup" is of its folder. That has uploads, takeovers, wins and convictions, before and after
// a restore that was redone and released. "network.backup" is of another network, with three gateways and five cheats under load.
// Beside each is the snapshot that its release makes of each group once it has replayed it.
func TestTheLastReleasesLogsReplayToItsOwnSnapshots(t *testing.T) {
	t.Parallel()
	requireReplays(t, released(t, "0855db6f"), "backup", "network.backup")
	requireReplays(t, released(t, "f416694f"), "early.backup", "restored.backup", "backup")
	requireReplays(t, released(t, "6ed46092"), "early.backup", "backup")
	requireReplays(t, released(t, "1dcd928f"), "backup")
}

func requireReplays(t *testing.T, n *network, backups ...string) {
	for _, name := range backups {
		backup := must(os.ReadFile(n.path(name)))
		var machines []raft.Machine
		require.NoError(t, raft.ReplayBackup(backup, must(storage.DecodeBackup(backup)).Network, func(groups int) []raft.Machine {
			machines = append([]raft.Machine{money.New()}, cell.New().Share(playlink.NewServer(&identity.Network{PlaylistGroups: groups - 1}).Machines())...)
			return machines
		}))
		require.Greater(t, len(machines), 1)
		for group, m := range machines {
			var got bytes.Buffer
			require.NoError(t, m.Freeze()(&got))
			require.True(t, bytes.Equal(must(os.ReadFile(n.path(fmt.Sprint(name, ".state-", group)))), got.Bytes()), "group %d of %s", group, name)
		}
	}
}
