package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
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

func TestANodeWithNoLeaderRefusesAGatewaysDisputeAndListsItUnderThatName(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stops[n.members[0].Name]()
	n.stops[n.members[1].Name]()
	time.Sleep(client.RevocationLease)
	receipt := &proof.Receipt{Worker: n.worker.Key()}
	n.worker.Sign(n.public.Key, receipt)
	store := n.gateway.DisputeStores()(n.members[2].Address)
	_, err := store.FileDispute(n.ctx, &pb.Dispute{Receipt: canon.Marshal(receipt)})
	require.ErrorContains(t, err, "whether this key is revoked")
	list := must(store.ListDisputes(n.ctx, &pb.ListDisputesRequest{}))
	require.Empty(t, list.Disputes)
	require.Len(t, list.Held, 1)
	require.Equal(t, "gateway", list.Held[0].Gateway)

	n.start(n.members[:2]...)
	n.until(func() bool { return len(must(store.ListDisputes(n.ctx, &pb.ListDisputesRequest{})).Disputes) == 1 })
}
