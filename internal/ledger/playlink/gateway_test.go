package playlink

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const testWindow = 30 * time.Second

// A gateway is a client whose path to each node can be frozen, as by a pause or a silent cut.
type gateway struct {
	*Client
	cluster *cluster
	name    string
	stop    func()
	frozen  map[*host]*atomic.Bool
	lag     atomic.Int64
	mute    atomic.Bool // freezes only what the gateway sends
	// These are nil for a gateway that always reads from the leader.
	relays *Relays
	port   *relayPort
}

func (c *cluster) gateway(name string) *gateway {
	g := &gateway{cluster: c, name: name, frozen: map[*host]*atomic.Bool{}}
	var addresses []string
	for _, h := range c.hosts {
		listener := simnet.Listen(c.t)
		g.frozen[h] = new(atomic.Bool)
		addresses = append(addresses, listener.Addr().String())
		go relay(c.t.Context(), listener, h.Address, g.frozen[h], &g.mute)
	}
	g.Client, g.stop = c.client(name, &g.lag, addresses...)
	c.until("every node knows the gateway's clock", func() bool {
		for _, h := range c.hosts {
			if run := h.run.Load(); run != nil && !run.server.clocks.knows(g.clock) {
				return false
			}
		}
		return true
	})
	return g
}

// relay holds bytes back while it is frozen, and delivers them late.
func relay(ctx context.Context, listener net.Listener, to string, frozen, mute *atomic.Bool) {
	pump := func(dst, src net.Conn, outbound bool) {
		defer dst.Close()
		buf := make([]byte, 32<<10)
		for {
			n, err := src.Read(buf)
			for (frozen.Load() || outbound && mute.Load()) && ctx.Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}
			if _, writeErr := dst.Write(buf[:n]); err != nil || writeErr != nil {
				return
			}
		}
	}
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := transport.DialContext(ctx, "tcp", to)
		if err != nil {
			near.Close()
			continue
		}
		go pump(near, far, false)
		go pump(far, near, true)
	}
}

func (g *gateway) freeze(frozen bool, hosts ...*host) {
	for _, h := range hosts {
		g.frozen[h].Store(frozen)
	}
}

func (g *gateway) ctx() context.Context {
	ctx, cancel := context.WithTimeout(g.cluster.t.Context(), testTimeout)
	g.cluster.t.Cleanup(cancel)
	return ctx
}

func source(channel string, broadcast uint64, p proof.Position) *proof.Source {
	return &proof.Source{Channel: channel, Broadcast: broadcast, Position: p, Hash: proof.Sum(fmt.Append(nil, p)), DurationMs: 1900}
}

func listingBy(holder string) playview.Listing {
	l := playview.Listing{Proof: proof.Sum([]byte(holder)), Holders: [2]string{holder, "another"}}
	for _, p := range proof.DefaultLadder() {
		l.Renditions = append(l.Renditions, playview.Rendition{Name: p.Name, Hash: l.Proof, Bytes: 188, Height: p.Height, Codecs: "avc1.64001f,mp4a.40.2"})
	}
	return l
}

func (g *gateway) whole(ctx context.Context, src *proof.Source, ingested time.Time) *Claim {
	claim := g.Claim(ctx, new(src.Header()), ingested, nil)
	claim.End(&segment.Trailer{Source: *src, Ingested: ingested}, false)
	return claim
}

func (g *gateway) Lease(ctx context.Context, h *proof.Header, nominalEnd time.Time) (Opened, error) {
	return g.Claim(ctx, h, nominalEnd, nil).Take(ctx)
}

func (g *gateway) Open(ctx context.Context, src *proof.Source, ingested time.Time) (Opened, error) {
	return g.whole(ctx, src, ingested).Take(ctx)
}

func (g *gateway) Decide(ctx context.Context, src *proof.Source, ingested time.Time, offer Offer) (playview.Entry, error) {
	return g.whole(ctx, src, ingested).Decide(ctx, offer)
}

func (g *gateway) decide(ctx context.Context, src *proof.Source, ingested time.Time) (playview.Entry, error) {
	return g.Decide(ctx, src, ingested, Offer{Listing: listingBy(g.name), Until: g.Clock(src.Channel).Add(testWindow), Checked: true})
}

func (g *gateway) decideUnchecked(src *proof.Source, ingested time.Time) (playview.Entry, error) {
	return g.Decide(g.ctx(), src, ingested, Offer{Listing: listingBy(g.name), Until: g.Clock(src.Channel).Add(testWindow)})
}

// The rest must succeed.

// lease reports whether the position was reopened.
func (g *gateway) lease(src *proof.Source, nominalEnd time.Time) bool {
	g.cluster.t.Helper()
	opened, err := g.Lease(g.ctx(), new(src.Header()), nominalEnd)
	require.NoError(g.cluster.t, err)
	require.Nil(g.cluster.t, opened.Entry)
	return opened.Reopened
}

func (g *gateway) start(channel string, nonce byte) playview.Broadcast {
	g.cluster.t.Helper()
	b, err := g.Start(g.ctx(), channel, Start{Nonce: [16]byte{nonce}, Ladder: proof.DefaultLadder()})
	require.NoError(g.cluster.t, err)
	return b
}

func (g *gateway) open(src *proof.Source, ingested time.Time) {
	g.cluster.t.Helper()
	decided, err := g.Open(g.ctx(), src, ingested)
	require.NoError(g.cluster.t, err)
	require.Nil(g.cluster.t, decided.Entry)
}

// list reports whether the position ended up listed.
func (g *gateway) list(src *proof.Source, ingested time.Time) bool {
	g.cluster.t.Helper()
	entry, err := g.decide(g.ctx(), src, ingested)
	require.NoError(g.cluster.t, err)
	return !entry.Gap()
}

// playlist reads channel c as words such as "0 1g /2 END": g marks a gap, and / a discontinuity.
func (g *gateway) playlist(wait *proof.Position) string {
	g.cluster.t.Helper()
	v, err := g.Read(g.ctx(), "c", wait)
	require.NoError(g.cluster.t, err)
	var words []byte
	for _, e := range v.Entries {
		if words = append(words, ' '); e.Discontinuity {
			words = append(words, '/')
		}
		if words = fmt.Append(words, e.Position); e.Gap() {
			words = append(words, 'g')
		}
	}
	if v.Ended {
		words = append(words, " END"...)
	}
	return string(words[min(1, len(words)):])
}
