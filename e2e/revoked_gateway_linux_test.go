package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

func TestAGatewayThatMissedARevocationAndHasNoLedgerRefusesTheKey(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the revoked key was answered") {
		return
	}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	admin, err := identity.Load(n.AdminKey())
	require.NoError(t, err)
	gateway := n.Gateways[0]
	gateway.Pause()
	n.revokeAdmin()
	n.Ledgers[0].Kill()
	gateway.Resume()

	transport := &http.Transport{TLSClientConfig: admin.ClientTLS(n.Network.Key, proof.RoleGateway, "http/1.1")}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("https://" + gateway.Link() + "/vitals/1")
	require.NoError(t, err)
	defer response.Body.Close()
	require.NotEqual(t, http.StatusOK, response.StatusCode, "the revoked key was answered")
}
