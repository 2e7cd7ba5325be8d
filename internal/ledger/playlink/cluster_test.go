package playlink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// A cluster is real ledger nodes in this process, over simnet and real disks.
type cluster struct {
	// wallBehind is how wrong the date is on the nodes and gateways that start from now on.
	wallBehind time.Duration
	// activeVersion, if set, is the one that those nodes write.
	activeVersion uint32
	// distance is how long bytes take to a node, and from it.
	distance time.Duration

	t       testing.TB
	signer  *proof.Signer
	network *identity.Network
	hosts   []*host
	load    atomic.Int64
	// restore is what nodes learn from the money group when they start.
	restore Restore

	mu       sync.Mutex
	isolated *host
	raft     map[*transport.Conn][2]string // the names at each link's ends
}

// A host keeps its port while its node is down.
type host struct {
	raft.Member
	cluster *cluster
	id      *identity.Identity
	dir     string
	run     atomic.Pointer[hostRun]
}

type hostRun struct {
	ctx    context.Context
	node   *raft.Node
	server *Server
	stop   func()
}

// nothing stands where the money group would be.
type nothing struct{}

func (nothing) Apply([]byte) any              { return nil }
func (nothing) Freeze() func(io.Writer) error { return func(io.Writer) error { return nil } }
func (nothing) Restore([]byte) error          { return nil }

func newCluster(t testing.TB, nodes, groups int) *cluster {
	return newDistantCluster(t, nodes, groups, 0)
}

func newDistantCluster(t testing.TB, nodes, groups int, distance time.Duration) *cluster {
	c := &cluster{distance: distance, t: t, signer: proof.NewSigner(), raft: map[*transport.Conn][2]string{}}
	c.network = &identity.Network{Key: c.signer.Key(), PlaylistGroups: groups}
	var members []raft.Member
	for i := range nodes {
		h := c.newHost(fmt.Sprint("ledger-", i))
		c.hosts, members, c.network.Ledgers = append(c.hosts, h), append(members, h.Member), append(c.network.Ledgers, h.Address)
	}
	for _, h := range c.hosts {
		require.NoError(t, raft.Create(h.dir, h.Name, members, groups+1))
		h.start()
	}
	return c
}

func (c *cluster) newHost(name string) *host {
	listener := simnet.Listen(c.t)
	h := &host{
		Member:  raft.Member{Name: name, Address: delayedAddress(c.t, listener.Addr().String(), c.distance)},
		cluster: c, id: identity.Issue(c.signer, proof.RoleLedger, name), dir: c.t.TempDir(),
	}
	blank := &hostRun{node: new(raft.Node), server: new(Server)}
	var protocols []transport.Protocol
	for i, p := range blank.protocols() {
		p.Serve = func(_ context.Context, conn *transport.Conn) error {
			run := h.run.Load()
			if run == nil || !c.admit(conn, h) {
				return errors.New("out of reach")
			}
			defer context.AfterFunc(run.ctx, conn.Close)()
			return run.protocols()[i].Serve(run.ctx, conn)
		}
		protocols = append(protocols, p)
	}
	go func() { _ = transport.Serve(c.t.Context(), listener, h.id.ServerTLS(c.network.Key), nil, protocols...) }()
	c.t.Cleanup(h.stop)
	return h
}

func (r *hostRun) protocols() []transport.Protocol {
	return []transport.Protocol{r.node.Protocol(), r.server.Protocol(), r.server.InspectProtocol()}
}

func (h *host) start() {
	t, server := h.cluster.t, NewServer(h.cluster.network)
	node, err := raft.Open(raft.Config{
		Dir: h.dir, Identity: h.id, Network: h.cluster.network, Machines: append([]raft.Machine{nothing{}}, server.Machines()...),
	})
	require.NoError(t, err)
	server.Attach(node)
	if active := h.cluster.activeVersion; active != 0 {
		server.ActiveVersion = func() uint32 { return active }
	}
	behind := h.cluster.wallBehind
	server.Wall = func() time.Time { return time.Now().Add(-behind) }
	restore := h.cluster.restore
	server.LastRestore = func() *Restore { return &restore }
	server.rounds.extra.Store(h.cluster.load.Load())
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 2)
	go func() { ended <- node.Run(ctx) }()
	go func() { ended <- server.Run(ctx) }()
	h.run.Store(&hostRun{ctx, node, server, func() {
		cancel()
		require.NoError(t, errors.Join(<-ended, <-ended))
	}})
}

func (h *host) stop() {
	if run := h.run.Swap(nil); run != nil {
		run.stop()
	}
}

// kill stops a node without letting it hand its groups on.
func (h *host) kill() {
	h.cluster.isolate(h)
	h.stop()
	h.cluster.isolate(nil)
}

func (c *cluster) admit(conn *transport.Conn, at *host) bool {
	peer := conn.Peer()
	if peer.Role != proof.RoleLedger {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.raft[conn] = [2]string{at.Name, peer.Name}
	return c.isolated == nil || (c.isolated != at && c.isolated.Name != peer.Name)
}

// isolate cuts one node, or none, off from the other nodes. Gateways still reach it.
func (c *cluster) isolate(h *host) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isolated = h
	for conn, ends := range c.raft {
		if h != nil && (ends[0] == h.Name || ends[1] == h.Name) {
			conn.Close()
			delete(c.raft, conn)
		}
	}
}

// addLoad makes the nodes count more gateways in each round than ask.
func (c *cluster) addLoad(gateways int64) {
	c.load.Store(gateways)
	for _, h := range c.hosts {
		h.run.Load().server.rounds.extra.Store(gateways)
	}
}

func (c *cluster) until(what string, ok func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !ok(); time.Sleep(5 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "waited in vain until %s", what)
	}
}

// leader returns the node that leads a channel's group, once every running node has recovered.
func (c *cluster) leader(channel string) (leader *host) {
	c.t.Helper()
	id := raft.GroupID(groupOf(channel, c.network.PlaylistGroups) + 1)
	c.until("there is a leader", func() bool {
		leader = nil
		for _, h := range c.hosts {
			if run := h.run.Load(); run != nil && !run.node.Status(id).Serving {
				return false
			} else if run != nil && run.node.Status(id).Leading {
				leader = h
			}
		}
		return leader != nil
	})
	return leader
}

func (c *cluster) client(name string, lag *atomic.Int64, ledgers ...string) (client *Client, stop func()) {
	network := *c.network
	network.Ledgers = ledgers
	client = NewClient(&network, identity.Issue(c.signer, proof.RoleGateway, name))
	client.Join(c.restore.Epoch)
	behind := c.wallBehind
	client.Wall = func() time.Time { return time.Now().Add(-behind) }
	client.Lag = func(time.Time) time.Duration { return time.Duration(lag.Load()) }
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = client.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(stop)
	c.until("the gateway is ready", client.Ready)
	return client, stop
}
