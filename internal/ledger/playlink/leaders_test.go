package playlink

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestAGatewayHearsWhoLeadsTheMoneyGroupAndThatNobodyDoes(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		client, _ := c.client("gateway", new(atomic.Int64), c.network.Ledgers...)
		c.until("a leader is heard", func() bool { return client.MoneyLeader() != "" })
		time.Sleep(10 * time.Second)
		leader := c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return h.run.Load().node.Status(0).Leading })]
		for range 100 {
			time.Sleep(20 * time.Millisecond)
			require.Equal(t, leader.Address, client.MoneyLeader())
			require.Equal(t, c.leader("news").Address, client.CellLeader())
		}

		others := slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return h == leader })
		c.isolate(leader)
		others[0].stop()
		time.Sleep(time.Second)
		require.Empty(t, client.MoneyLeader(), "the old leader still beats, but has no majority")
	})
}
