package playlink

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestAFollowerOfManyGatewaysBeatsSeldomAndTakesNoneForGoneWhenItLeads(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		var clients []*Client
		for range 100 {
			client, _ := c.client("gateway", new(atomic.Int64), c.network.Ledgers...)
			clients = append(clients, client)
		}
		old := c.leader("news")
		heard := map[*host]map[time.Time]bool{}
		for range 500 {
			time.Sleep(10 * time.Millisecond)
			for _, h := range c.hosts {
				if heard[h] == nil {
					heard[h] = map[time.Time]bool{}
				}
				clients[0].mu.Lock()
				heard[h][clients[0].links[h.Address].conn.Heard()] = true
				clients[0].mu.Unlock()
			}
		}
		for h, beats := range heard {
			if h == old {
				require.GreaterOrEqual(t, len(beats), 50, "the leader's heartbeats in 5 s")
			} else {
				require.InDelta(t, 11, len(beats), 1, "a follower's heartbeats in 5 s")
			}
		}

		old.kill()
		for range 400 {
			time.Sleep(5 * time.Millisecond)
			for _, h := range c.hosts {
				for _, client := range clients {
					require.True(t, h == old || !h.run.Load().server.gone(client.clock), "%s took a gateway for gone", h.Name)
				}
			}
		}
		for _, client := range clients {
			require.Equal(t, []bool{true}, client.InTouch())
		}
	})
}
