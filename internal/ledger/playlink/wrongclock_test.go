package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/version"
)

func TestAGapIsOnTimeThoughTheLedgerRestartsWithItsClocksBehindAndTheGatewayGone(t *testing.T) {
	t.Run("opened", func(t *testing.T) { requireGapAfterRestart(t, false) })
	t.Run("leased", func(t *testing.T) { requireGapAfterRestart(t, true) })
}

func requireGapAfterRestart(t *testing.T, leased bool) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		gone := c.gateway("gone")
		gone.start("c", 1)
		if leased {
			gone.lease(source("c", 1, 0), time.Now())
		} else {
			gone.open(source("c", 1, 0), time.Now())
		}
		gone.stop()
		for _, h := range c.hosts {
			h.kill()
		}
		time.Sleep(7 * time.Second)
		c.wallBehind, c.activeVersion = time.Hour, version.Newest
		for _, h := range c.hosts {
			h.start()
		}
		viewers := c.gateway("new")
		view, err := viewers.readFor(viewers.ctx(), "c", reachFor(nil))
		require.NoError(t, err)
		require.Len(t, view.Entries, 1)
	})
}
