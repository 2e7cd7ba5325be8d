package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// Without the header, an ingest process says that whatever answered is no gateway.
func TestAGatewayThatCannotJudgeAKeyNamesItsRefusal(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2})
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	b := n.broadcaster("news", n.Gateways[0])
	require.Equal(t, push.Listed, b.push(b.next()).outcome)
	transport := &http.Transport{TLSClientConfig: identity.Issue(secret.Signer, proof.RoleIngest, "edge").ClientTLS(n.Network.Key, proof.RoleGateway, "http/1.1")}
	defer transport.CloseIdleConnections()

	for _, node := range []*cluster.Node{n.Ledgers[0], n.Gateways[1]} {
		node.Pause() // A ledger that is known to have exited can have revoked nothing.
		defer node.Resume()
	}
	var refusal string
	eventually(t, "the gateway to doubt the key", func() bool {
		response, err := (&http.Client{Transport: transport}).Get("https://" + n.Gateways[0].Link() + push.PathClock)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		refusal = response.Header.Get(push.HeaderRefusal)
		return response.StatusCode == http.StatusServiceUnavailable
	})
	require.Equal(t, "unavailable", refusal)
}
