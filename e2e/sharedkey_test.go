package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestAGatewayWhoseKeyAnotherHasTakenSaysSoUntilThatOneIsGone(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: -1})
	first, twin := n.Gateways[0], n.Gateways[2]
	twin.Settings = cluster.Settings{"key": first.KeyFile()}
	require.NoError(t, twin.WriteConfig())
	require.NoError(t, twin.Restart(bounded(t)))

	eventually(t, "the first to fail its balancer", func() bool { return first.Ready(t.Context()) != nil })
	require.ErrorContains(t, first.Ready(t.Context()), "another gateway has started with its key")
	require.Regexp(t, "another gateway has started with this one's key.*"+twin.Link(), first.LogTail(50))
	require.NoError(t, twin.Ready(t.Context()))

	twin.Kill()
	eventually(t, "the first to be ready again", func() bool { return first.Ready(t.Context()) == nil })
}
