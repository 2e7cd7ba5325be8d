package core

import "slices"

// A follower's link may be full of other traffic. Its heartbeats would then come too late to keep a lead that it was handed,
// and the next leader would hand it the groups again. So nodes time each other's hellos, and pass over a peer whose round trip is long.

const (
	// longTripTicks leaves some of leaseTicks for a queue that grows.
	longTripTicks = 10
	// One long trip may only be a pause. After longTrips in a row, the peer is passed over for retryTicks.
	longTrips = 2
)

type roundTrips struct {
	// theirTick is from the peer's last hello.
	theirTick int
	// long counts the long ones in a row. The peer is passed over until the tick slowUntil.
	long, slowUntil int
}

func (c *Core) echoes() (echoes []Echo) {
	for _, m := range c.wanted.Members {
		if p := c.peers[idOf(m.Name)]; p != nil && c.alive(p) {
			echoes = append(echoes, Echo{idOf(m.Name), uint64(p.trips.theirTick + c.ticks - p.heard)})
		}
	}
	return echoes
}

func (c *Core) timeRoundTrip(p *peer, hello *Hello) {
	t := &p.trips
	t.theirTick = int(hello.Tick)
	for _, echo := range hello.Echoes {
		if echo.Peer != c.id {
			continue
		}
		if t.long++; c.ticks-int(echo.Tick) < longTripTicks {
			t.long = 0
		} else if t.long >= longTrips {
			t.slowUntil = c.ticks + retryTicks
		}
	}
}

// tooSlow reports whether a peer is too far away to lead. If every peer seems so, the trouble is this node's own link.
func (c *Core) tooSlow(p *peer) bool {
	slow := func(p *peer) bool { return c.ticks < p.trips.slowUntil }
	return slow(p) && slices.ContainsFunc(c.wanted.Members, func(m Member) bool {
		other := c.peers[idOf(m.Name)]
		return m.Name != c.name && other != nil && c.alive(other) && !slow(other)
	})
}
