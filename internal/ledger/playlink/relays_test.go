package playlink

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// A relayPort is a gateway's link port, which other gateways reach by a path that can be frozen.
type relayPort struct {
	address string
	// frozen holds up both ways, and deaf what comes in.
	frozen, deaf atomic.Bool
	close        func()
}

// gatewaysWithRelays returns gateways that all know each other, once each has a link to its relays. They use relays however few they are.
func (c *cluster) gatewaysWithRelays(n int) (all []*gateway) {
	var known []Gateway
	for i := range n {
		g, front := c.gateway(fmt.Sprint("gateway-", i)), simnet.Listen(c.t)
		ctx, stop := context.WithCancel(c.t.Context())
		port := simnet.Listen(c.t)
		g.port = &relayPort{address: front.Addr().String(), close: stop}
		g.relays = NewRelays(g.Client, func() []Gateway {
			return slices.DeleteFunc(slices.Clone(known), func(other Gateway) bool { return other.Name == g.name })
		})
		g.relays.few = min(n-1, fewGateways)
		go relay(c.t.Context(), front, port.Addr().String(), &g.port.frozen, &g.port.deaf)
		go func() { _ = transport.Serve(ctx, port, g.id.ServerTLS(c.network.Key), nil, g.relays.Protocol()) }()
		all, known = append(all, g), append(known, Gateway{g.name, g.port.address})
	}
	for _, g := range all {
		go func() { _ = g.relays.Run(c.t.Context()) }()
	}
	time.Sleep(time.Second)
	return all
}

// Read is a viewer's.
func (g *gateway) Read(ctx context.Context, channel string, wait *proof.Position) (*playview.View, error) {
	if g.relays == nil {
		return g.Client.Read(ctx, channel, wait)
	}
	return g.relays.Read(ctx, channel, wait)
}

// guestAndRelays returns a gateway that is no relay of channel c, and its relays in the order in which it asks them.
func guestAndRelays(all []*gateway) (guest *gateway, relays []*gateway) {
	guest = all[slices.IndexFunc(all, func(g *gateway) bool { return len(g.relays.relaysOf("c")) > 0 })]
	for _, l := range guest.relays.relaysOf("c") {
		relays = append(relays, all[slices.IndexFunc(all, func(g *gateway) bool { return g.name == l.Name })])
	}
	return guest, relays
}

// watchers counts the gateways to which a ledger node sends a channel's changes.
func (c *cluster) watchers(channel string) (n int) {
	for _, h := range c.hosts {
		g := h.run.Load().server.groups[groupOf(channel, c.network.PlaylistGroups)]
		g.mu.Lock()
		if s := g.subscriptions[channel]; s != nil {
			n += len(s.watchers)
		}
		g.mu.Unlock()
	}
	return n
}

func TestTheLeaderServesOnlyTheRelaysHoweverManyGatewaysRead(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		all := c.gatewaysWithRelays(fewGateways + 2)
		guest, _ := guestAndRelays(all)
		_, err := guest.Read(guest.ctx(), "c", nil)
		require.ErrorIs(t, err, playview.ErrUnknownChannel)
		all[0].start("c", 1)
		for p := range proof.Position(3) {
			var readers sync.WaitGroup
			for _, g := range all {
				readers.Go(func() {
					v, err := g.Read(g.ctx(), "c", &p)
					assert.True(t, err == nil && v.Next() == p+1, "%v: %v", v, err)
				})
			}
			time.Sleep(2 * time.Second)
			require.True(t, all[0].list(source("c", 1, p), time.Now()))
			readers.Wait()
		}
		for _, g := range all {
			require.Equal(t, "0 1 2", g.playlist(nil))
		}
		require.Equal(t, relaysPerGroup, c.watchers("c"))
	})
}

func TestACrowdAtOneGatewayMakesAFewFetches(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		all := newCluster(t, 1, 1).gatewaysWithRelays(relaysPerGroup + 1)
		guest, _ := guestAndRelays(all)
		guest.start("c", 1)
		var readers sync.WaitGroup
		for range 1000 {
			readers.Go(func() {
				v, err := guest.Read(t.Context(), "c", new(proof.Position(0)))
				assert.True(t, err == nil && v.Next() == 1, "%v: %v", v, err)
			})
			time.Sleep(2 * time.Millisecond)
		}
		require.True(t, guest.list(source("c", 1, 0), time.Now()))
		readers.Wait()
		relay := guest.relays.relaysOf("c")[0]
		relay.mu.Lock()
		defer relay.mu.Unlock()
		require.LessOrEqual(t, relay.lastID, uint64(6))
	})
}

func TestAReadThatJoinsAnAnswerOnItsWayShowsWhatCameSince(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		all := newCluster(t, 1, 1).gatewaysWithRelays(relaysPerGroup + 1)
		guest, relays := guestAndRelays(all)
		guest.start("c", 1)
		go func() { _, _ = guest.Read(t.Context(), "c", new(proof.Position(0))) }()
		time.Sleep(time.Second)
		relays[0].port.frozen.Store(true)
		require.True(t, guest.list(source("c", 1, 0), time.Now()))
		require.True(t, guest.list(source("c", 1, 1), time.Now()))
		time.AfterFunc(20*time.Millisecond, func() { relays[0].port.frozen.Store(false) })
		require.Equal(t, "0 1", guest.playlist(new(proof.Position(0))))
	})
}

func TestARelayInTroubleDelaysItsReadersOnlyBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(*gateway)
		limit time.Duration
	}{
		"dead":   {func(g *gateway) { g.port.close() }, 50 * time.Millisecond},
		"frozen": {func(g *gateway) { g.port.frozen.Store(true) }, 300 * time.Millisecond},
		// It goes on sending signs of life, which count until it has missed a request.
		"deaf":                    {func(g *gateway) { g.port.deaf.Store(true) }, 400 * time.Millisecond},
		"cut off from the ledger": {func(g *gateway) { g.freeze(true, g.cluster.hosts...) }, 850 * time.Millisecond},
	} {
		for _, failed := range []int{1, relaysPerGroup} {
			simnet.Run(t, fmt.Sprint(failed, " ", name), func(t *testing.T) {
				c := newCluster(t, 1, 1)
				guest, relays := guestAndRelays(c.gatewaysWithRelays(relaysPerGroup + 1))
				guest.start("c", 1)
				waiting := make(chan error)
				go func() { _, err := guest.Read(t.Context(), "c", new(proof.Position(0))); waiting <- err }()
				time.Sleep(time.Second)

				began := time.Now()
				for _, relay := range relays[:failed] {
					test.fault(relay)
				}
				require.True(t, guest.list(source("c", 1, 0), time.Now()))
				require.Equal(t, "0", guest.playlist(nil))
				require.NoError(t, <-waiting)
				require.LessOrEqual(t, time.Since(began), test.limit*time.Duration(min(failed, maxTries)))
				if failed == 1 {
					began = time.Now()
					require.Equal(t, "0", guest.playlist(nil))
					require.Less(t, time.Since(began), 20*time.Millisecond, "later reads do not wait for it")
					require.Empty(t, guest.group("c").watches, "another relay took over, and not the leader")
				}
			})
		}
	}
}

func TestAGatewayThatLagsBearsWithItsRelays(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		guest, relays := guestAndRelays(newCluster(t, 1, 1).gatewaysWithRelays(relaysPerGroup + 1))
		guest.start("c", 1)
		guest.lag.Store(int64(300 * time.Millisecond))
		time.Sleep(time.Second)
		for _, relay := range relays {
			relay.port.frozen.Store(true)
			time.AfterFunc(800*time.Millisecond, func() { relay.port.frozen.Store(false) })
		}
		require.Empty(t, guest.playlist(nil))
		require.Empty(t, guest.group("c").watches, "it has gone to the leader")
	})
}

func TestReadersGoBackToARelayThatWakes(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 2 * linkTimeout} {
		simnet.Run(t, pause.String(), func(t *testing.T) {
			c := newCluster(t, 1, 1)
			guest, relays := guestAndRelays(c.gatewaysWithRelays(relaysPerGroup + 1))
			guest.start("c", 1)
			relays[0].port.frozen.Store(true)
			require.Empty(t, guest.playlist(nil))
			time.Sleep(pause)
			require.Len(t, guest.relays.relaysOf("c"), relaysPerGroup-1)
			relays[0].port.frozen.Store(false)
			c.until("it is a relay again", func() bool { return len(guest.relays.relaysOf("c")) == relaysPerGroup })
		})
	}
}

func TestASlowLedgerOrAnElectionSendsNoReaderToTheLeader(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		all := c.gatewaysWithRelays(relaysPerGroup + 1)
		guest, _ := guestAndRelays(all)
		guest.start("c", 1)
		freeze := func(frozen bool) {
			for _, g := range all {
				g.freeze(frozen, c.hosts...)
			}
		}
		freeze(true)
		time.AfterFunc(2*time.Second, func() { freeze(false) })
		require.Empty(t, guest.playlist(nil))
		c.leader("c").kill()
		require.Empty(t, guest.playlist(nil))
		require.Empty(t, guest.group("c").watches)
	})
}

func TestAReadOutlastsItsFetch(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		guest, _ := guestAndRelays(newCluster(t, 1, 1).gatewaysWithRelays(relaysPerGroup + 1))
		guest.start("c", 1)
		time.AfterFunc(2*fetchLimit+time.Second, func() { _, _ = guest.decide(t.Context(), source("c", 1, 0), time.Now()) })
		require.Equal(t, "0", guest.playlist(new(proof.Position(0))))
	})
}

func TestOnlyAGatewayMayFetch(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		relay := c.gatewaysWithRelays(1)[0]
		conn, err := transport.Dial(t.Context(), relay.port.address, identity.New().ClientTLS(c.network.Key, proof.RoleGateway, relayProtocol.Names()...), clientLimits)
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Next()
		require.Error(t, err)
	})
}
