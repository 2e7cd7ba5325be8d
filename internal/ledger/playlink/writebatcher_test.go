package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpacingGrowsWithTheGateways(t *testing.T) {
	require.Zero(t, spacingFor(10))
	require.Equal(t, 9*time.Millisecond, spacingFor(100))
	require.Equal(t, maxSpacing, spacingFor(1000))
}

func TestGatewaysTakeTheirSpacingFromTheNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	a := c.gateway("a")
	var stops []func()
	for range fewGateways + 2 {
		_, stop := c.client(c.network.Ledgers...)
		stops = append(stops, stop)
	}
	c.until("it spaces its writes", func() bool { return a.writeBatcher.spacing.Load() == int64(3*spacingPerGateway) })
	a.start("c", 1)
	for _, stop := range stops {
		stop()
	}
	c.until("it writes at once again", func() bool { return a.writeBatcher.spacing.Load() == 0 })
	require.True(t, a.list(source("c", 1, 0), time.Now()))
}
