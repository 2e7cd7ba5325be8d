package disputes

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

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
