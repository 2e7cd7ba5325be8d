package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestEveryGatewayServesAListedSegmentWhileTheLedgerIsFrozen(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 4})
	b, v := n.broadcaster("news", n.Gateways[0]), n.viewer("news")
	b.push(b.next())
	entries := v.await(n.Gateways[1], "240p", 1)

	for _, node := range n.Ledgers {
		node.Pause()
		defer node.Resume()
	}
	n.Gateways[0].Pause()
	defer n.Gateways[0].Resume()
	for _, unaware := range n.Gateways[2:] {
		_, err := v.fetch(unaware, entries[0])
		require.NoError(t, err)
	}
}
