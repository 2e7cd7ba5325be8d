package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
)

func TestSpacingFollowsTheWaitForARound(t *testing.T) {
	rs := rounds{asking: map[*transport.Conn]struct{}{}}
	callers := []caller{{conn: new(transport.Conn)}, {conn: new(transport.Conn)}}
	settle := func(wait time.Duration) time.Duration {
		for range 100 {
			rs.count(callers, callers)
			require.Equal(t, len(callers), rs.finish(wait))
		}
		return rs.spacing()
	}
	require.Zero(t, settle(time.Millisecond))
	require.Equal(t, 5*time.Millisecond, settle(11*time.Millisecond))
	require.InDelta(t, maxSpacing, settle(time.Second), float64(time.Millisecond))
	require.Zero(t, settle(0))
}

func TestGatewaysTakeTheirSpacingFromTheLeader(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		a := c.gateway("a")
		c.addLoad(200)
		c.until("it spaces its writes", func() bool { return a.writeBatcher.spacing.Load() >= int64(8*time.Millisecond) })
		a.start("c", 1)
		c.addLoad(0)
		c.until("it writes sooner again", func() bool { return a.writeBatcher.spacing.Load() < int64(4*time.Millisecond) })
		require.True(t, a.list(source("c", 1, 0), time.Now()))
	})
}
