package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
)

// The call is sent once, so it could not learn the record's version. If it had to, each of many at once would make the others try again.
func TestATokensRevocationIsMadeAtItsFirstTryWhateverHasChanged(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	token := &pb.RevokedToken{Mark: make([]byte, 16), UntilUnixMs: time.Now().Add(time.Hour).UnixMilli()}
	deliver := n.giveUp(func(ctx context.Context, by *client.Client) error {
		return second(by.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: "news", RevokeToken: token}))
	})
	must(n.admin.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", End: true}))
	deliver(1)
	for first := n.round(); len(must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Channels: true})).Channels[0].RevokedTokens) == 0; {
		require.Less(t, n.round(), first+200, "the revocation was not made")
	}
}
