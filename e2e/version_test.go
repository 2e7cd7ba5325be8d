package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/nextversion"
	"github.com/tombola-live/tombola/internal/version"
)

func TestNodesOfTwoReleasesWorkTogetherUntilTheVersionIsRaised(t *testing.T) {
	t.Parallel()
	next := nextversion.Build(t)
	n := startNetwork(t, cluster.Spec{})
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
	raise := func() error {
		_, err := n.Admin.RaiseVersion(bounded(t), &tombolav1.RaiseVersionRequest{Version: nextversion.Version})
		return err
	}
	refusedFor := func(cause string) {
		t.Helper()
		eventually(t, cause, func() bool {
			err := raise()
			require.Error(t, err)
			return strings.Contains(err.Error(), cause)
		})
	}
	hasApplied := func(node *cluster.Node) bool { return strings.Contains(node.LogTail(200), nextversion.Applied) }

	// The first ledger node leads. It writes what the others read, and can itself go back.
	run(next, n.Ledgers[0], n.Gateways[0])
	refusedFor(`ledger "ledger-2" knows only version`)
	run(binary, n.Ledgers[0])
	run(next, n.Ledgers...)
	refusedFor(`gateway "gateway-2" knows only version`)
	run(next, n.Gateways[1])
	refusedFor(`referee "referee-1" knows only version`)
	run(next, n.Referees...)
	n.Ledgers[2].Kill()
	refusedFor(`ledger "ledger-3" is not connected`)
	run(next, n.Ledgers[2])
	versions, err := n.Admin.GetVersions(bounded(t), &tombolav1.GetVersionsRequest{})
	require.NoError(t, err)
	require.EqualValues(t, version.Newest, versions.Active)
	require.False(t, hasApplied(n.Ledgers[0]))

	// The workers and the publisher stay as they are.
	eventually(t, "the raise", func() bool { return raise() == nil })
	require.NoError(t, raise(), "it is safe to repeat")
	requireListings()
	for _, node := range n.Ledgers {
		eventually(t, node.Name+" to follow the new version", func() bool { return hasApplied(node) })
	}
	_, err = n.Admin.RaiseVersion(bounded(t), &tombolav1.RaiseVersionRequest{Version: version.Newest})
	require.ErrorContains(t, err, "never goes down")

	for _, node := range []*cluster.Node{n.Ledgers[2], n.Gateways[1]} {
		require.NoError(t, node.Stop(bounded(t)))
		node.Binary = binary
		require.NoError(t, node.Start())
		eventually(t, node.Name+" to stop", func() bool { return !node.Running() })
		require.Equal(t, 1, node.Process().State().ExitCode())
		require.Contains(t, node.LogTail(5), (&version.TooOldError{Active: nextversion.Version}).Error())
		run(next, node)
	}
}
