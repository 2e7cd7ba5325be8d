package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/archive"
)

// restoreAlone puts a backup on a network's one ledger node, and leaves all other nodes running.
func (n *network) restoreAlone(backup string) {
	n.restorePaused(backup)
	n.tombola("ledger", "release").ok()
}

func (n *network) restorePaused(backup string) {
	node := n.Ledgers[0]
	node.Kill()
	require.NoError(n.t, os.RemoveAll(node.DataDir()))
	tombola(n.t, "ledger", "create", "--from-backup", backup, "--member", node.Name+"="+node.Link(), "--config", node.ConfigFile()).ok()
	require.NoError(n.t, cluster.Start(bounded(n.t), node))
}

// replayed returns the backup that `ledger restore` makes from the archive of a network's one ledger node, as it is now, and an earlier backup.
func (n *network) replayed(earlier string) string {
	backup := filepath.Join(n.t.TempDir(), "restored.backup")
	n.tombola("ledger", "restore", n.Ledgers[0].DataDir(), earlier, "--out", backup).ok()
	return backup
}

// awaitArchived returns once the archive of a network's one ledger node has an event that the webhook took.
func (n *network) awaitArchived(wanted func(*moneyv1.Batch_Delivered) bool) {
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(n.t, err)
	eventually(n.t, "the ledger to hear that the event was taken", func() (found bool) {
		files, _ := filepath.Glob(filepath.Join(n.Ledgers[0].DataDir(), "archive", "*.entries"))
		set, err := archive.Read(vfs.Default, archive.NewKey(secret.Signer), files)
		require.NoError(n.t, err)
		require.NoError(n.t, set.Batches(0, func(b *moneyv1.Batch) { found = found || slices.ContainsFunc(b.Delivered, wanted) }))
		return found
	})
}

func (n *network) jobsDone() (jobs int) {
	for _, w := range n.Workers {
		var done struct{ Jobs int }
		tombola(n.t, "worker", "status", "--json", "--config", w.ConfigFile()).into(&done)
		jobs += done.Jobs
	}
	return jobs
}

func TestNodesThatRunThroughRestoresStartAfresh(t *testing.T) {
	t.Parallel()
	rules := quickRules()
	rules.RoundMs, rules.BookRounds = 200, 30
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2, Rules: rules})
	admin, err := identity.Load(n.AdminKey())
	require.NoError(t, err)
	console := status.NewReader(n.Network, admin)
	defer console.Close()
	shown := func() (names []string) {
		s, err := console.Read(bounded(t), testTimeout)
		require.NoError(t, err)
		for _, c := range s.Channels {
			names = append(names, c.Name)
		}
		return names
	}
	api, first, backup := n.serveAPI(), n.createChannel("news"), filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	backedUp, key := n.status().Round, first

	// Both restores are of one backup. A gateway is first ahead of the restored ledger, and then behind it.
	for restores, pause := range []bool{false, true} {
		lost := n.createChannel(fmt.Sprint("lost-", restores))
		encodeClip(t, lost.RTMPURL)
		eventually(t, "a broadcast", func() bool { return n.status().Totals.Live > 0 })
		if !pause {
			eventually(t, "workers to be a book's life ahead of the backup", func() bool { return n.status().Round > backedUp+2*rules.BookRounds })
		}
		require.Contains(t, shown(), lost.Name)
		if pause {
			n.Gateways[0].Pause()
		}
		n.restoreAlone(backup)
		replaced, want := key, []string{"news"}
		n.tombola("channel", "rotate-key", "news", "--json").into(&key)
		for i := 0; pause && i < 12; i++ {
			want = append(want, n.createChannel(fmt.Sprint("new-", i)).Name)
		}
		n.Gateways[0].Resume()

		require.ElementsMatch(t, want, shown())
		api.call(http.StatusNotFound, "GET /v1/channels/"+lost.Name)
		for _, node := range slices.Concat(n.Gateways, n.Referees, n.Workers) {
			eventually(t, node.Name+" to start afresh", func() bool { return strings.Count(node.LogTail(10_000), "starting afresh") == restores+1 })
		}
		for _, node := range n.Nodes() {
			require.NoError(t, node.WaitReady(bounded(t)))
		}
		for _, refused := range []channel{first, replaced, lost} {
			require.Equal(t, http.StatusUnauthorized, n.pushClip(refused.StreamKey))
		}
		jobs := n.jobsDone()
		eventually(t, "a listing", func() bool { return n.pushClip(key.StreamKey) == http.StatusOK })
		eventually(t, "a worker's job", func() bool { return n.jobsDone() > jobs })
	}
}

func TestNoBroadcastBeginsBetweenARestoreAndItsRelease(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	news, backup := n.createChannel("news"), filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	for _, g := range n.Gateways {
		g.Kill()
	}
	n.restorePaused(backup)
	require.NoError(t, cluster.Start(bounded(t), n.Gateways...))
	eventually(t, "a refusal that names the restore", func() bool {
		require.Equal(t, http.StatusServiceUnavailable, n.pushClip(news.StreamKey))
		require.NotContains(t, n.Gateways[0].LogTail(10_000), "broadcast admitted")
		return strings.Contains(n.Gateways[0].LogTail(10_000), "tombola ledger resume")
	})
	n.tombola("ledger", "release").ok()
	eventually(t, "a listing", func() bool { return n.pushClip(news.StreamKey) == http.StatusOK })
}
