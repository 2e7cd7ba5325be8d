package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/nextversion"
	"github.com/tombola-live/tombola/internal/version"
)

func TestNodesOfTwoReleasesWorkTogetherUntilTheVersionIsRaised(t *testing.T) {
	t.Parallel()
	next := filepath.Join(nextversion.Build(t, "tombola"), "tombola")
	n := startNetwork(t, cluster.Spec{Recorders: 1})
	require.NoError(t, cluster.Start(bounded(t), n.Recorders...))
	b := n.broadcaster("show", n.Gateways...)
	// Each gateway lists a segment, of which the other holds the second copy.
	requireListings := func() {
		t.Helper()
		for _, g := range n.Gateways {
			s := b.next()
			sender := b.via(g)
			eventually(t, "a listing at "+g.Name, func() bool { s = s.pushTo(t, sender); return s.err == nil })
			require.Equal(t, push.Listed, s.outcome, s)
		}
	}
	run := func(program string, nodes ...*cluster.Node) {
		t.Helper()
		for _, node := range nodes {
			node.Binary = program
			require.NoError(t, node.Restart(bounded(t)))
			requireListings()
		}
	}
	refusedFor := func(cause string) {
		t.Helper()
		eventually(t, cause, func() bool {
			result := n.tombola("upgrade", "finalize")
			result.fails(1, "not every node can follow")
			return strings.Contains(result.stderr, cause)
		})
	}
	hasLogged := func(node *cluster.Node, text string) bool { return strings.Contains(node.LogTail(200), text) }
	require.Contains(t, n.tombola("upgrade", "finalize").ok(), "nothing to finalize")

	// The first ledger node leads. It writes what the others read, and can itself go back.
	run(next, n.Ledgers[0], n.Gateways[0])
	refusedFor(`ledger "ledger-2" knows only version`)
	run(binary, n.Ledgers[0])
	run(next, n.Ledgers...)
	refusedFor(`gateway "gateway-2" knows only version`)
	run(next, n.Gateways[1])
	refusedFor(`referee "referee-1" knows only version`)
	run(next, n.Referees...)
	refusedFor(`recorder "recorder-1" knows only version`)
	run(next, n.Recorders...)
	n.Ledgers[2].Kill()
	refusedFor(`ledger "ledger-3" is not connected`)
	run(next, n.Ledgers[2])
	var summary status.Summary
	n.tombola("status", "--json").into(&summary)
	require.EqualValues(t, version.Newest, summary.Versions.Active)
	require.Len(t, summary.Versions.Nodes, len(n.Ledgers)+len(n.Gateways)+len(n.Referees)+len(n.Recorders))
	for _, node := range summary.Versions.Nodes {
		require.Equal(t, nextversion.Release, node.Release, node.Name)
	}
	require.Contains(t, tombola(t, "version").ok(), "tombola "+summary.Workers[len(summary.Workers)-1].Release+" ")
	require.Contains(t, runProgram(t, exec.CommandContext(bounded(t), next, "version", "--json")).ok(), `"version": "`+nextversion.Release+`"`)
	require.Contains(t, n.tombola("status").ok(), "An upgrade is under way: 7 of 7 nodes")
	require.False(t, hasLogged(n.Ledgers[0], "of the next version"))

	// The workers and the publisher stay as they are.
	require.Contains(t, n.tombola("upgrade", "finalize").ok(), "The upgrade is final")
	require.Contains(t, n.tombola("upgrade", "finalize").ok(), "nothing to finalize")
	requireListings()
	for _, node := range n.Ledgers {
		eventually(t, node.Name+" to follow the new version", func() bool {
			return hasLogged(node, nextversion.AppliedPlaylist) && hasLogged(node, nextversion.AppliedMoney)
		})
	}
	_, err := n.Admin.RaiseVersion(bounded(t), &tombolav1.RaiseVersionRequest{Version: version.Newest})
	require.ErrorContains(t, err, "never goes down")

	for _, node := range []*cluster.Node{n.Ledgers[2], n.Gateways[1], n.Recorders[0]} {
		require.NoError(t, node.Stop(bounded(t)))
		node.Binary = binary
		require.NoError(t, node.Start())
		eventually(t, node.Name+" to stop", func() bool { return !node.Running() })
		require.Equal(t, 1, node.Process().State().ExitCode())
		require.Contains(t, node.LogTail(5), (&version.TooOldError{Active: nextversion.Version}).Error())
		if node.Role != cluster.Ledger { // A ledger node may stop at its own log, before it dials anybody.
			require.Regexp(t, "The release on "+node.Name+` \(.+\) is too old`, n.tombola("status").ok())
		}
		run(next, node)
	}
	require.NotContains(t, n.tombola("status").ok(), "too old")

	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	restore := []string{"ledger", "restore", backup, "--out", backup + ".restored", "--dir", string(n.Folder)}
	tombola(t, restore...).fails(1, "this build is too old")
	restored := runProgram(t, exec.CommandContext(bounded(t), next, restore...))
	restored.ok()
	require.Contains(t, restored.stderr, nextversion.ReadSnapshot)
}

func TestANodeThatSkippedAReleaseIsNamed(t *testing.T) {
	t.Parallel()
	skipping := nextversion.BuildSkipping(t)
	n := startNetwork(t, cluster.Spec{})
	for _, node := range []*cluster.Node{n.Gateways[1], n.Ledgers[2]} {
		require.NoError(t, node.Stop(bounded(t)))
		node.Binary = skipping
		require.NoError(t, node.Start())
		const advice = "upgrade the older of the two"
		eventually(t, "its log to name the mismatch", func() bool { return strings.Contains(node.LogTail(20), advice) })
		require.ErrorContains(t, node.Ready(bounded(t)), advice)
		eventually(t, "status to name it", func() bool {
			return strings.Contains(n.tombola("status").ok(), "The release on "+node.Name+" ("+nextversion.Release+") is too new")
		})
		n.tombola("upgrade", "finalize").fails(1, "not every node can follow")

		node.Binary = binary
		require.NoError(t, node.Restart(bounded(t)), "it can go back")
		require.NotContains(t, n.tombola("status").ok(), "too new")
	}
}
