package ledger_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/witness"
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

func TestAChangeThatTakesSomethingAwayReturnsOnlyOnceTheGatewayHasIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	requireAwaited := func(change func()) {
		asked, before := time.Now(), must(n.gateway.Sync(n.ctx, &pb.SyncRequest{})).Version
		returned := make(chan time.Time, 1)
		go func() { change(); returned <- time.Now() }()
		var after uint64
		n.until(func() bool { after = must(n.admin.Sync(n.ctx, &pb.SyncRequest{})).Version; return after > before })
		time.Sleep(200 * time.Millisecond)
		acknowledged := time.Now()
		must(n.gateway.Sync(n.ctx, &pb.SyncRequest{Version: after}))
		at := <-returned
		require.True(t, at.After(acknowledged) || at.Sub(asked) >= witness.Lease)
	}
	requireAwaited(func() { must(n.owner.SetRateCap(n.ctx, &pb.SetRateCapRequest{Account: "acme", RateCap: 50})) })
	for _, r := range []*pb.UpdateChannelRequest{
		{Settings: &pb.ChannelSettings{CheckPercent: new(uint32(100))}}, {Settings: &pb.ChannelSettings{MaxKbps: new(uint32(100))}},
		{Settings: &pb.ChannelSettings{Private: new(true)}}, {StreamKeyHash: bytesOf(proof.Hash{1})}, {Suspended: new(true)}, {Delete: true},
	} {
		r.Name = "news"
		requireAwaited(func() { must(n.admin.UpdateChannel(n.ctx, r)) })
	}
}
