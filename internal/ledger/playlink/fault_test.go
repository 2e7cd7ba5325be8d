package playlink

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

func TestAPausedGatewayDecidesLate(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := twoGateways(t)
		a.start("c", 1)
		ingested := time.Now()
		a.open(source("c", 1, 0), ingested)

		// These are young when they are sent, and wait in the link's buffers.
		a.freeze(true, c.hosts...)
		stuck := make(chan error, 3)
		go func() { _, err := a.decide(a.ctx(), source("c", 1, 0), ingested); stuck <- err }()
		go func() { _, err := a.decide(a.ctx(), source("c", 1, 1), ingested); stuck <- err }()
		go func() { _, err := a.Read(a.ctx(), "c", new(proof.Position(5))); stuck <- err }()
		for range cap(stuck) {
			require.ErrorIs(t, <-stuck, ErrUnavailable)
		}
		require.False(t, a.Ready())
		_, err := a.Read(a.ctx(), "c", nil)
		require.ErrorIs(t, err, ErrUnavailable, "a gateway that is cut off shows no playlist")

		require.Equal(t, "0g", b.playlist(new(proof.Position(0))))
		time.Sleep(time.Until(ingested.Add(deadlines.Gap)))
		a.freeze(false, c.hosts...)
		c.until("the gateway is back", a.Ready)
		require.False(t, a.list(source("c", 1, 0), ingested))
		require.False(t, a.list(source("c", 1, 1), ingested))
		require.True(t, a.list(source("c", 1, 2), time.Now()))
		require.Equal(t, "0g 1g 2", b.playlist(nil))
	})
}

func TestAGatewayThatHearsButIsNotHeardGivesUp(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, _ := twoGateways(t)
		a.start("c", 1)
		a.mute.Store(true)
		_, err := a.Read(a.ctx(), "c", nil)
		require.ErrorIs(t, err, ErrUnavailable)
		a.mute.Store(false)
		c.until("the gateway is back", a.Ready)
		require.Empty(t, a.playlist(nil))
	})
}

func TestLosingTheLeaderLosesNothing(t *testing.T) {
	for name, fault := range map[string]func(*cluster, *host, *gateway){
		"killed":  func(_ *cluster, h *host, _ *gateway) { h.kill() },
		"stopped": func(_ *cluster, h *host, _ *gateway) { h.stop() },
		"cut off": func(c *cluster, h *host, _ *gateway) { c.isolate(h) },
		"paused": func(c *cluster, h *host, g *gateway) {
			g.freeze(true, h)
			c.isolate(h)
		},
	} {
		simnet.Run(t, name, func(t *testing.T) {
			c, a, b := twoGateways(t)
			leader := c.leader("c")
			a.start("c", 1)
			ingested := time.Now()
			a.open(source("c", 1, 0), ingested)
			b.open(source("c", 1, 1), ingested)
			blocked := make(chan error, 1)
			go func() { _, err := b.Read(b.ctx(), "c", new(proof.Position(1))); blocked <- err }()

			// The gateway that opened the first dies too. The new leader still knows its clock.
			a.stop()
			began := time.Now()
			fault(c, leader, b)
			require.True(t, b.list(source("c", 1, 0), time.Now()))
			t.Log("the failover took", time.Since(began))
			require.True(t, b.list(source("c", 1, 1), ingested))
			require.NoError(t, <-blocked)
			require.Equal(t, "0 1", b.playlist(nil))
		})
	}
}

func TestTimeCountsAcrossAnElection(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := twoGateways(t)
		leader := c.leader("c")
		a.start("c", 1)
		ingested := time.Now().Add(-3 * time.Second)
		a.open(source("c", 1, 0), ingested)
		a.stop()
		leader.kill()
		time.Sleep(time.Until(ingested.Add(deadlines.Gap)))
		require.False(t, b.list(source("c", 1, 0), time.Now()))
	})
}

func TestADeposedLeaderCannotVouchForAPlaylist(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := twoGateways(t)
		old := c.leader("c")
		a.start("c", 1)
		require.Empty(t, a.playlist(nil))
		a.freeze(true, slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return h == old })...)
		c.isolate(old)
		early := make(chan error, 1) // It reaches the old leader while that still believes itself one.
		go func() { _, err := a.Read(a.ctx(), "c", nil); early <- err }()
		require.True(t, b.list(source("c", 1, 0), time.Now()))
		require.ErrorIs(t, <-early, ErrUnavailable)
		_, err := a.Read(a.ctx(), "c", nil)
		require.ErrorIs(t, err, ErrUnavailable)

		a.freeze(false, c.hosts...)
		c.until("the gateway is back", a.Ready)
		require.Equal(t, "0", a.playlist(nil))
	})
}

func TestAGroupIsDownForTwentySeconds(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		const outage = 20 * time.Second
		c, a, b := twoGateways(t)
		a.start("c", 1)
		require.True(t, a.list(source("c", 1, 0), time.Now()))
		ingested := time.Now()
		a.open(source("c", 1, 1), ingested)
		before := a.Clock("c")

		c.hosts[0].kill()
		c.hosts[1].kill()
		down := time.Now()
		_, err := b.Read(b.ctx(), "c", nil)
		require.ErrorIs(t, err, ErrUnavailable)
		time.Sleep(time.Until(down.Add(outage)))
		c.hosts[0].start()
		c.hosts[1].start()
		c.until("the gateways are back", func() bool { return a.Ready() && b.Ready() })

		require.False(t, b.list(source("c", 1, 1), time.Now()))
		require.True(t, a.list(source("c", 1, 4), time.Now()), "the broadcast goes on")
		require.Less(t, a.Clock("c"), before.Add(time.Since(ingested)-outage+5*time.Second), "the clock stood still")
		require.Equal(t, "0 1g 2g /3g 4", b.playlist(new(proof.Position(4))))
	})
}

func TestTheWholeClusterRestarts(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := twoGateways(t)
		a.start("c", 1)
		require.True(t, a.list(source("c", 1, 0), time.Now()))
		a.open(source("c", 1, 1), time.Now())
		before, err := b.Read(b.ctx(), "c", nil)
		require.NoError(t, err)

		a.stop()
		b.stop()
		for _, h := range c.hosts {
			h.kill()
		}
		for _, h := range c.hosts {
			h.start()
		}
		fresh := c.gateway("fresh")
		require.False(t, fresh.list(source("c", 1, 1), time.Now()), "nobody is left to show that it is young")
		require.Equal(t, playview.Broadcast{Number: 2, Next: 2}, fresh.start("c", 2))
		require.True(t, fresh.list(source("c", 2, 2), time.Now()))
		require.Equal(t, "0 1g /2", fresh.playlist(nil))
		after, err := fresh.Read(fresh.ctx(), "c", nil)
		require.NoError(t, err)
		require.Equal(t, before.Entries[0], after.Entries[0])
	})
}

func TestAGatewayFindsALeaderThatItsFileDoesNotName(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, _ := twoGateways(t)
		a.start("c", 1)
		leader := c.leader("c")
		partial, _ := c.client("partial", new(atomic.Int64), slices.DeleteFunc(slices.Clone(c.network.Ledgers), func(address string) bool { return address == leader.Address })...)
		_, err := partial.Read(a.ctx(), "c", nil)
		require.NoError(t, err)
	})
}
