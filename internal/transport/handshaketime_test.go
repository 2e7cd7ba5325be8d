package transport_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/proof"
)

func TestEachRequestKnowsWhenItsConnectionsHandshakeBegan(t *testing.T) {
	handshakes := make(chan time.Time, 1)
	c := newCallee(t, func(_ http.ResponseWriter, r *http.Request) { handshakes <- connlimit.Handshake(r.Context()) })
	gateway := identity.Issue(c.network, proof.RoleGateway, "gateway")
	connections := &http.Transport{TLSClientConfig: gateway.ClientTLS(c.network.Key(), proof.RoleLedger, "h2"), ForceAttemptHTTP2: true}
	defer connections.CloseIdleConnections()
	ask := func() time.Time {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.address, nil)
		require.NoError(t, err)
		response, err := connections.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return <-handshakes
	}
	before := time.Now()
	first := ask()
	require.WithinRange(t, first, before, time.Now())
	require.Equal(t, first, ask())
}
