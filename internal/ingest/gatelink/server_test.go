package gatelink

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

type passphrases struct{ Gateway }

func (passphrases) Passphrase(context.Context, string) (string, error) { return "secret", nil }
func (passphrases) InTouch(string) bool                                { return true }

func TestOnlyIngestProcessesAndGatewaysOfAKnownVersionAreAnswered(t *testing.T) {
	network := proof.NewSigner()
	listener, err := transport.Listen("127.0.0.1:0")
	require.NoError(t, err)
	link := Server{Gateway: passphrases{}}
	secure := identity.Issue(network, proof.RoleGateway, "gateway").ServerTLS(network.Key())
	go transport.Serve(t.Context(), listener, secure, link.Handler(http.NotFoundHandler())) //nolint:errcheck // The calls would fail.
	client := func(role proof.Role) *Client {
		c := NewClient(network.Key(), identity.Issue(network, role, "caller"))
		c.SetGateways([]Target{{Name: "gateway", Address: listener.Addr().String()}})
		return c
	}

	for role := proof.RoleAdmin; role <= proof.RoleRecorder; role++ {
		passphrase, _ := client(role).Passphrase(t.Context(), "news")
		require.Equal(t, role == proof.RoleIngest || role == proof.RoleGateway, passphrase == "secret", role)
	}

	old := client(proof.RoleIngest)
	old.http.Transport.(*http.Transport).TLSClientConfig.NextProtos = []string{"http/1.1", version.Name("tombola", version.Oldest-1)}
	_, err = old.Passphrase(t.Context(), "news")
	require.ErrorContains(t, err, "the ingest process knows only")
}
