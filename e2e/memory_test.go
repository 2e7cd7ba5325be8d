package e2e

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

func TestAFullPeerRefusesWorkBeforeItIsPaidFor(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Customize: func(node *cluster.Node) {
		if node.Role == cluster.Gateway {
			node.Settings["window"] = "10m"
		}
		if node.Name == "gateway-2" {
			node.Settings["memory_mb"] = 128
		}
	}})
	roomy := n.Gateways[0]
	running, late := n.broadcaster("running", roomy), n.broadcaster("late", roomy)

	// 64 MiB has room for far fewer than 200 of these.
	var last *segment
	for range 200 {
		if last = running.push(running.cut(filler.Source(rand.Uint64(), 0, 2<<20, 2000))); last.outcome != push.Listed {
			break
		}
	}
	require.Greater(t, len(running.answers()), 24, "most of the memory is used: %s", last)
	require.ErrorContains(t, last.err, "memory is full", last)
	_, metrics := httpGet(t, roomy.OpsURL()+"/metrics")
	require.Contains(t, string(metrics), "\ntombola_store_copy_failures_total 0\n")

	_, err := late.sender.Start(bounded(t))
	require.ErrorContains(t, err, "no new broadcast")
}
