package playlink

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A gateway that was absent while the version was raised does not join again, so only a heartbeat can tell it.
func TestAGatewayStopsWhenItHearsOfAVersionThatItDoesNotKnow(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		signer, listener := proof.NewSigner(), simnet.Listen(t)
		network := &identity.Network{Key: signer.Key(), PlaylistGroups: 1, Ledgers: []string{listener.Addr().String()}}
		beat := transport.Protocol{Family: protocol, Limits: serverLimits, Serve: func(ctx context.Context, conn *transport.Conn) error {
			err := conn.Send(kindHeartbeat, &heartbeat{ActiveVersion: version.Newest + 1, Groups: make([]groupStatus, 1)})
			<-ctx.Done()
			return err
		}}
		go func() {
			_ = transport.Serve(t.Context(), listener, identity.Issue(signer, proof.RoleLedger, "ledger").ServerTLS(network.Key), nil, beat)
		}()
		err := NewClient(network, identity.Issue(signer, proof.RoleGateway, "gateway")).Run(t.Context())
		require.Equal(t, &version.TooOldError{Active: version.Newest + 1}, err)
	})
}
