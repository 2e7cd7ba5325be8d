package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// Metrics are served with no credential.
func TestMetricsNameNoChannelAccountOrKey(t *testing.T) {
	t.Parallel()
	const channel, account = "merger-talks", "unpaid-tenant"
	n := startNetwork(t, cluster.Spec{Gateways: 1})
	b := n.broadcaster(channel, n.Gateways...)
	b.stream()
	b.awaitListed(2)
	key := n.addAccount(account, 1).StreamKey(account)
	require.Equal(t, http.StatusPaymentRequired, n.pushClip(key))
	for _, node := range n.Nodes() {
		_, text := httpGet(t, node.OpsURL()+"/metrics")
		require.Contains(t, string(text), "\ntombola_", node.Name)
		require.NotRegexp(t, channel+"|"+account+"|"+key, string(text), node.Name)
	}
}
