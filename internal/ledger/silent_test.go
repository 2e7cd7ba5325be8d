package ledger_test

import (
	"slices"
	"testing"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/raft"
)

func TestTheLeaderTellsGatewaysWhichNodesItDoesNotHear(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	awaitSilent := func(addresses ...string) {
		n.until(func() bool {
			news := must(n.gateway.Sync(n.ctx, &pb.SyncRequest{Disputes: &pb.DisputeCursor{}})).Disputes
			return slices.Equal(news.SilentNodes, addresses)
		})
	}
	awaitSilent()
	leader := n.leader()
	follower := n.members[slices.IndexFunc(n.members, func(m raft.Member) bool { return m.Name != leader.Name })]
	n.stops[follower.Name]()
	awaitSilent(follower.Address)
	n.start(follower)
	awaitSilent()
}
