package segmentstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const usualLimit = 256 << 20

// A fleet is stores that talk over simnet, and share one clock that the test moves.
type fleet struct {
	t       testing.TB
	network *proof.Signer
	clock   atomic.Uint64
	born    time.Time
	nodes   map[string]*node
}

type node struct {
	*Store
	peer Peer
	kill func()
	// While this is set the node's link port reads nothing, as if it were paused.
	paused atomic.Bool
	// Each read on the link port takes this long.
	readDelay atomic.Int64
	// slept is how long the node itself has been paused.
	slept atomic.Int64
}

func newFleet(t testing.TB, size int) *fleet {
	f := &fleet{t: t, born: time.Now(), network: proof.NewSigner(), nodes: map[string]*node{}}
	for i := range size {
		f.start(fmt.Sprint("g", i), 0)
	}
	f.announce()
	return f
}

func (f *fleet) start(name string, limitBytes int64) *node {
	listener := simnet.Listen(f.t)
	id := identity.Issue(f.network, proof.RoleGateway, name)
	n := &node{peer: Peer{name, listener.Addr().String(), id.Key()}}
	n.Store = New(Config{
		Self: name, Location: locationIn(name), Identity: id, Network: f.network.Key(), LimitBytes: cmp.Or(limitBytes, usualLimit), Window: 12 * time.Second,
		Awake:    func() time.Duration { return time.Since(f.born) - time.Duration(n.slept.Load()) },
		Extra:    extra.NewBudget(),
		Recorded: func(channel string) bool { return channel == "recorded" }, Unfetched: func(context.Context) time.Duration { return 5 * time.Minute },
		Clock: func(string) playview.Time { return playview.Time(f.clock.Load()) },
	})
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { _ = n.Run(ctx) })
	wg.Go(func() {
		_ = transport.Serve(ctx, gatedListener{listener, n}, id.ServerTLS(f.network.Key()), nil, n.Protocol())
	})
	n.kill = func() { cancel(); wg.Wait() }
	f.t.Cleanup(n.kill)
	f.nodes[name] = n
	return n
}

// announce tells every node of all the others, and waits for their links.
func (f *fleet) announce() {
	var peers []Peer
	for _, n := range f.nodes {
		peers = append(peers, n.peer)
	}
	for _, n := range f.nodes {
		n.SetPeers(peers)
	}
	for _, n := range f.nodes {
		f.eventually("links are up", func() bool {
			return len(slices.DeleteFunc(n.links(), func(l *link) bool { return !l.answering() })) == len(peers)-1
		})
	}
}

// kill stops a node. The others go on listing it, as they do until the ledger finds it absent.
func (f *fleet) kill(name string) {
	f.nodes[name].kill()
	delete(f.nodes, name)
}

func (f *fleet) pause(name string) (resume func()) {
	n := f.nodes[name]
	n.paused.Store(true)
	resume = func() { n.paused.Store(false) }
	f.t.Cleanup(resume)
	return resume
}

func (f *fleet) eventually(what string, ok func() bool) {
	f.t.Helper()
	require.Eventually(f.t, ok, 20*time.Second, 5*time.Millisecond, what)
}

// holdersOf looks at the held segments, and leaves caches out.
func (f *fleet) holdersOf(h held) (names []string) {
	for name, n := range f.nodes {
		if slices.ContainsFunc(slices.Concat(n.cache.inventory(n.cfg.Clock)), func(seg *segment) bool { return seg.blobs[0].Hash == h.blobs[0].Hash }) {
			names = append(names, name)
		}
	}
	return names
}

type held struct {
	channel string
	blobs   []Blob
	holders [2]string
	until   playview.Time
}

func randomBlobs(sizes ...int) []Blob {
	blobs := make([]Blob, len(sizes))
	for i, size := range sizes {
		blobs[i].Data = make([]byte, size)
		rand.Read(blobs[i].Data)
		blobs[i].Hash = proof.Sum(blobs[i].Data)
	}
	return blobs
}

func (f *fleet) hold(name, channel string, sizes ...int) held {
	f.t.Helper()
	h := held{channel: channel, blobs: randomBlobs(sizes...)}
	var err error
	h.holders, h.until, err = f.nodes[name].Hold(f.t.Context(), channel, 0, h.blobs)
	require.NoError(f.t, err)
	return h
}

func (f *fleet) get(name string, h held, hash proof.Hash) ([]byte, error) {
	entry := &playview.Entry{Listing: playview.Listing{Holders: h.holders}, Until: h.until}
	pieces, done, err := f.nodes[name].LendEntry(f.t.Context(), h.channel, entry, hash, func() {})
	if err == nil {
		done()
	}
	return slices.Concat(pieces...), err
}

func (f *fleet) requireGets(name string, h held) {
	f.t.Helper()
	for _, b := range h.blobs {
		data, err := f.get(name, h, b.Hash)
		require.NoError(f.t, err, "through %s, held by %v", name, h.holders)
		require.Equal(f.t, b.Hash, proof.Sum(data))
	}
}

// favourite returns the link to which a node sends a channel's copies when all is well.
func (f *fleet) favourite(name, channel string) *link { return f.nodes[name].ranked(channel)[0] }

type gatedListener struct {
	net.Listener
	node *node
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return gatedConn{conn, l.node}, err
}

type gatedConn struct {
	net.Conn
	node *node
}

func (c gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for c.node.paused.Load() {
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(time.Duration(c.node.readDelay.Load()))
	return n, err
}
