package disputes

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

func TestANodeThatAnswersSlowlyIsListedLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &host{dir: t.TempDir()}
		node.start(t)
		var lists atomic.Int64
		slow := Nodes{Client: func(string) api.DocketServiceClient { return slowLists{node, &lists} }}
		go slow.follow(t.Context(), node.address(), func(*pb.ListDisputesResponse, bool, error) bool { return true })
		time.Sleep(10 * time.Second)
		require.Less(t, lists.Load(), int64(15), "it would be 40")
	})
}

// slowLists answers all but the first list in 100 ms.
type slowLists struct {
	*host
	count *atomic.Int64
}

func (s slowLists) ListDisputes(ctx context.Context, r *pb.ListDisputesRequest) (*pb.ListDisputesResponse, error) {
	if s.count.Add(1) > 1 {
		pace.Sleep(ctx, 100*time.Millisecond)
	}
	return s.host.ListDisputes(ctx, r)
}

func TestAFailedCheckBindsAGatewayThoughOnlyANodeThatIsCutFromTheLeaderHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leading, apart := &host{dir: t.TempDir()}, &host{dir: t.TempDir()}
		leading.start(t)
		apart.start(t)
		accuser, _ := serve(t, []*host{apart})
		other, _ := serve(t, []*host{leading, apart})
		receipt, evidence := signed("wrong")
		barred := func() bool { return other.View().Failed("news", receipt.Output) }

		accuser.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(time.Second)
		require.False(t, barred(), "no node is polled while the leader hears them all")

		other.Hear(&pb.DisputeNews{SilentNodes: []string{apart.address()}})
		time.Sleep(2 * askEvery)
		require.True(t, barred())

		// The cut heals. The bar holds without a break, and the polls end.
		go leading.store.Load().Copy(t.Context(), nodesOf(func() []*host { return []*host{apart} }))
		for range 2 * pollSilentFor / askEvery {
			time.Sleep(askEvery)
			require.True(t, barred())
		}
		require.Empty(t, other.polledNodes())
	})
}
