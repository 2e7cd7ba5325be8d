package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// If the floor waited for that gateway too, a ledger that failed meanwhile would leave the takedown unconfirmed.
func TestTheFloorRisesWhileATakedownStillWaitsForAGateway(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	old := n.leasedCopy()
	readAt := func(version uint64) uint64 {
		return must(n.gateway.Sync(n.ctx, &pb.SyncRequest{Version: version, LinkAddress: "gateway.invalid:1"})).Version
	}
	readAt(old.Version)
	returned := make(chan error, 1)
	go func() {
		_, err := n.owner.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", StreamKeyHash: bytesOf(proof.Sum(nil))})
		returned <- err
	}()
	n.until(func() bool {
		readAt(old.Version) // Its lease from the money group goes on.
		require.Empty(t, returned, "the call ended while a gateway had a lease on the old copy")
		return !n.isLeasedFor("news", old)
	})
	n.until(func() bool { readAt(n.leasedCopy().Version); return len(returned) > 0 })
	require.NoError(t, <-returned)
}
