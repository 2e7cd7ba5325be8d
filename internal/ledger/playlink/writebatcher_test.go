package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/transport"
)

func TestSpacingFollowsTheGatewaysThatAsk(t *testing.T) {
	rs := rounds{asking: map[*transport.Conn]struct{}{}}
	settle := func(gateways int) time.Duration {
		callers := make([]caller, gateways)
		for i := range callers {
			callers[i].conn = new(transport.Conn)
		}
		for range 100 {
			rs.count(callers, callers)
			require.Equal(t, gateways, rs.finish())
		}
		return rs.spacing()
	}
	require.Zero(t, settle(10))
	require.Equal(t, 5*time.Millisecond, settle(110))
	require.Equal(t, maxSpacing, settle(1000))
	require.Zero(t, settle(0))
}

func TestGatewaysTakeTheirSpacingFromTheLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	a := c.gateway("a")
	c.addLoad(100)
	c.until("it spaces its writes", func() bool { return a.writeBatcher.spacing.Load() >= int64(4*time.Millisecond) })
	a.start("c", 1)
	c.addLoad(0)
	c.until("it writes at once again", func() bool { return a.writeBatcher.spacing.Load() == 0 })
	require.True(t, a.list(source("c", 1, 0), time.Now()))
}
