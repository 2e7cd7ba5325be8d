package playlink

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

func (c *calendar) shift(by time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wall = func() time.Time { return time.Now().Add(by) }
}

func TestOneWrongClockFilesNoUsageUnderTheWrongHour(t *testing.T) {
	for _, by := range []time.Duration{-50 * time.Hour, 50 * time.Hour} {
		for _, wrong := range []string{"leader", "gateway"} {
			t.Run(fmt.Sprint(wrong, by), func(t *testing.T) {
				simnet.Test(t, func(t *testing.T) {
					c := newCluster(t, 3, 1)
					g, leader := c.gateway("a"), c.leader("c").run.Load().server
					map[string]*calendar{"leader": leader.calendar, "gateway": g.calendar}[wrong].shift(by)
					time.Sleep(time.Second)
					g.start("c", 1)
					first := time.Now().Unix() / 3600
					require.True(t, g.list(source("c", 1, 0), time.Now()))
					_, usage, err := leader.Describe("c")
					require.NoError(t, err)
					require.Len(t, usage.ByHour(), 1)
					require.Contains(t, []int64{first, time.Now().Unix() / 3600}, int64(usage.ByHour()[0].Hour))
				})
			})
		}
	}
}

func TestADateThatWasHeldUpIsNoClockSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, sent := newCalendar(true), time.Now().UnixMilli()
		c.hear("gateway", sent)
		time.Sleep(20 * time.Second)
		c.hear("gateway", sent+100)
		c.hear("gateway", sent+200)
		require.Equal(t, time.Now().UnixMilli(), c.agreed())

		time.Sleep(setBackFor)
		c.hear("gateway", sent)
		require.Equal(t, sent, c.agreed(), "by now it is")
		time.Sleep(peerMemory)
		require.Equal(t, time.Now().UnixMilli(), c.agreed())
	})
}

func TestAGatewayThatHasHeardOneNodeOfThreeHasNoSayInTheDate(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		leader := c.leader("c")
		network := *c.network
		network.Ledgers = []string{leader.Address, "127.77.0.1:0", "127.77.0.1:00"} // Nothing listens at those.
		gateway := NewClient(&network, identity.Issue(c.signer, proof.RoleGateway, "gateway"))
		gateway.calendar.shift(50 * time.Hour)
		go func() { _ = gateway.Run(t.Context()) }()
		c.until("the gateway is ready", gateway.Ready)
		time.Sleep(time.Second)
		require.InDelta(t, time.Now().UnixMilli(), leader.run.Load().server.Date(), 1000)
	})
}

func TestAGatewayWithAWrongClockKeepsTheLedgersDateThroughALongOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Client{calendar: newCalendar(false)}
		g.calendar.shift(10 * time.Minute)
		for _, node := range []string{"a", "b", "c"} {
			g.calendar.hear(node, time.Now().UnixMilli())
		}
		time.Sleep(time.Hour)
		require.Equal(t, time.Now().UnixMilli(), g.Date().UnixMilli())
		g.calendar.hear("a", time.Now().UnixMilli())
		require.Equal(t, time.Now().UnixMilli(), g.Date().UnixMilli(), "with one node back")
	})
}

func TestADateThatIsReadLaterAndLaterDoesNotCreepBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := &Client{calendar: newCalendar(true)}, time.Now()
		var link transit
		read := func(sent, wallAhead time.Duration) {
			g.calendar.hear("node", link.current(began.Add(sent+wallAhead).UnixMilli(), time.Hour+sent))
		}
		for beat := range time.Duration(100) {
			read(beat*100*time.Millisecond, 0)
			require.InDelta(t, time.Now().UnixMilli(), g.Date().UnixMilli(), 100)
			time.Sleep(600 * time.Millisecond)
		}
		for range 7 {
			read(time.Since(began), -time.Minute)
			time.Sleep(time.Second)
		}
		require.Equal(t, time.Now().Add(-time.Minute).UnixMilli(), g.Date().UnixMilli(), "a clock that is set back is followed")
		time.Sleep(8 * time.Second)
		read(time.Since(began)-8*time.Second, 8*time.Second)
		require.Equal(t, time.Now().UnixMilli(), g.Date().UnixMilli(), "a suspended machine's monotonic clock is no delay")
	})
}
