package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// Whatever was sent again would wait in the node's socket, and keep it slow.
func TestALeaderThatWasPausedIsSentNothingAgain(t *testing.T) {
	simnet.Run(t, "paused", func(t *testing.T) {
		c, g := onAirWithEvents(t)
		g.view()
		group := g.group("c")
		lastID := func() uint64 {
			group.mu.Lock()
			defer group.mu.Unlock()
			return group.lastID
		}
		following, before := group.following.Load(), lastID()
		g.freeze(true, c.hosts...)
		go g.reportGapThroughOutage(1, time.Now())
		time.Sleep(7 * time.Second)
		require.True(t, g.Down("c"))
		g.freeze(false, c.hosts...)
		time.Sleep(time.Second)

		require.False(t, g.Down("c"))
		require.Same(t, following, group.following.Load(), "the link or its leader was given up")
		require.LessOrEqual(t, lastID()-before, uint64(2), "more was sent than the report and a read index request")
		require.Equal(t, "0 /1g", g.playlist(nil))
	})
}

func TestALinkThatStaysSilentIsReplaced(t *testing.T) {
	simnet.Run(t, "silent", func(t *testing.T) {
		c, g := onAirWithEvents(t)
		conn := g.Conns()[0]
		g.freeze(true, c.hosts...)
		go g.reportGapThroughOutage(1, time.Now())
		time.Sleep(nodeSilence + time.Second)
		g.freeze(false, c.hosts...)
		c.until("the group is back", func() bool { return !g.Down("c") })
		require.NotSame(t, conn, g.Conns()[0])
		next, _ := g.view()
		require.EqualValues(t, 2, next)
	})
}
