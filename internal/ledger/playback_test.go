package ledger_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func TestOnlyAnOwnerOrAnAdminOpensAChannelAndOnlyGatewaysAreSentSecrets(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	key := must(n.owner.CreateSigningKey(n.ctx, &pb.CreateSigningKeyRequest{Account: "acme", Name: "site"}))
	token := &pb.CreatePlaybackTokenRequest{Channel: "news", Seconds: 60}
	must(n.owner.CreatePlaybackToken(n.ctx, token))
	must(n.admin.CreatePlaybackToken(n.ctx, token))
	for _, p := range []party{n.operator, n.worker, n.gateway, n.referee, n.party(proof.RoleNone), n.party(proof.RoleRecorder)} {
		require.Equal(t, connect.CodePermissionDenied, code(p.CreatePlaybackToken(n.ctx, token)))
		require.Equal(t, connect.CodePermissionDenied, code(p.CreateSigningKey(n.ctx, &pb.CreateSigningKeyRequest{Account: "acme", Name: "site"})))
		require.Equal(t, connect.CodePermissionDenied, code(p.RevokeSigningKey(n.ctx, &pb.RevokeSigningKeyRequest{Account: "acme", Id: key.Id})))
	}
	require.Contains(t, must(n.gateway.Sync(n.ctx, &pb.SyncRequest{})).String(), key.Secret)
	require.NotContains(t, must(n.admin.Sync(n.ctx, &pb.SyncRequest{})).String()+n.account().String(), key.Secret)
}
