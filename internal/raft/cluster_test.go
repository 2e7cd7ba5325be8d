package raft_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

const timeout = 30 * time.Second

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// A diary is a machine that keeps every command, and returns it.
type diary struct {
	mu    sync.Mutex
	lines []string
}

func (d *diary) Apply(cmd []byte) any {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lines = append(d.lines, string(cmd))
	return string(cmd)
}

func (d *diary) Freeze() func(io.Writer) error {
	lines := d.read()
	return func(w io.Writer) error {
		_, err := io.WriteString(w, strings.Join(lines, "\n"))
		return err
	}
}

func (d *diary) Restore(data []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lines = strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' })
	return nil
}

func (d *diary) read() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.lines)
}

// A cluster runs nodes in this process, over simnet and real Pebble.
type cluster struct {
	t       testing.TB
	signer  *proof.Signer
	network *identity.Network
	groups  int
	perByte time.Duration
	hosts   []*host
	// adjust, if set, changes each node's Config before it opens.
	adjust func(*raft.Config)
	// Each rise of losses silences the connections that there are, for good.
	losses atomic.Int64

	mu sync.Mutex
	// away names the node that is cut off, if any, and links holds all that were ever accepted.
	away  string
	links []*transport.Conn
}

// A host keeps its port while its node is down, so that nothing else can take it.
type host struct {
	*raft.Node
	raft.Member
	cluster  *cluster
	id       *identity.Identity
	dir      string
	machines []raft.Machine
	cancel   context.CancelFunc
	ended    chan error
	// protocol is nil while the node is down. The cluster's lock guards it.
	protocol *transport.Protocol
}

func newCluster(t testing.TB, size, groups int) *cluster { return newSlowCluster(t, size, groups, 0) }

// newSlowCluster has links on which each byte takes so long.
func newSlowCluster(t testing.TB, size, groups int, perByte time.Duration) *cluster {
	c := &cluster{t: t, signer: proof.NewSigner(), groups: groups, perByte: perByte}
	c.network = &identity.Network{Key: c.signer.Key(), PlaylistGroups: groups - 1}
	for range size {
		c.network.Ledgers = append(c.network.Ledgers, c.newHost().Address)
	}
	for _, h := range c.hosts {
		require.NoError(t, raft.Create(h.dir, h.Name, c.members(), groups))
	}
	return c
}

func (c *cluster) members() (members []raft.Member) {
	for _, h := range c.hosts {
		members = append(members, h.Member)
	}
	return members
}

func (c *cluster) newHost() *host {
	var listener net.Listener = losingListener{simnet.Listen(c.t), &c.losses}
	if c.perByte > 0 {
		listener = slowListener{listener, c.perByte}
	}
	name := string(rune('A' + len(c.hosts)))
	h := &host{
		Member: raft.Member{Name: name, Address: listener.Addr().String()}, cluster: c,
		id: identity.Issue(c.signer, proof.RoleLedger, name), dir: filepath.Join(c.t.TempDir(), name),
	}
	c.hosts = append(c.hosts, h)
	protocol := new(raft.Node).Protocol()
	protocol.Serve = func(ctx context.Context, conn *transport.Conn) error {
		c.mu.Lock()
		current, cut := h.protocol, c.away != "" && (c.away == name || c.away == conn.Peer().Name)
		c.links = append(c.links, conn)
		c.mu.Unlock()
		if current == nil || cut {
			return errors.New("down")
		}
		return current.Serve(ctx, conn)
	}
	config := h.id.ServerTLS(c.network.Key)
	go func() { _ = transport.Serve(c.t.Context(), listener, config, nil, protocol) }()
	c.t.Cleanup(h.stop)
	return h
}

func (c *cluster) start() *cluster {
	for _, h := range c.hosts {
		h.start()
	}
	for _, h := range c.hosts {
		h.awaitServing()
	}
	return c
}

func (h *host) config() raft.Config {
	cfg := raft.Config{Dir: h.dir, Identity: h.id, Network: h.cluster.network}
	for range h.cluster.groups {
		cfg.Machines = append(cfg.Machines, new(diary))
	}
	if h.cluster.adjust != nil {
		h.cluster.adjust(&cfg)
	}
	return cfg
}

func (h *host) start() {
	cfg := h.config()
	node, err := raft.Open(cfg)
	require.NoError(h.cluster.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	h.Node, h.machines, h.cancel, h.ended = node, cfg.Machines, cancel, make(chan error, 1)
	h.cluster.mu.Lock()
	h.protocol = new(node.Protocol())
	h.cluster.mu.Unlock()
	go func() { h.ended <- node.Run(ctx) }()
}

func (h *host) stop() {
	if h.Node != nil {
		h.cancel()
		require.NoError(h.cluster.t, h.await())
	}
}

func (h *host) await() error {
	err := <-h.ended
	h.cluster.mu.Lock()
	defer h.cluster.mu.Unlock()
	h.Node, h.protocol = nil, nil
	return err
}

func (c *cluster) until(what string, ok func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !ok(); time.Sleep(5 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "waited in vain until %s", what)
	}
}

func (h *host) awaitServing() {
	for g := range raft.GroupID(h.cluster.groups) {
		h.cluster.until(fmt.Sprintf("%s serves group %d", h.Name, g), func() bool { return h.Status(g).Serving })
	}
}

func (c *cluster) leader(g raft.GroupID) (leader *host) {
	c.t.Helper()
	c.until("there is a leader", func() bool {
		for _, h := range c.hosts {
			if h.Node != nil && h.Status(g).Leading {
				leader = h
			}
		}
		return leader != nil
	})
	return leader
}

func (h *host) propose(g raft.GroupID, cmd []byte) (result any, err error) {
	done := make(chan struct{})
	h.Propose(g, cmd, func(r any, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

func (h *host) readIndex(g raft.GroupID) error {
	done := make(chan error, 1)
	h.ReadIndex(g, func(err error) { done <- err })
	return <-done
}

// commit tries until a leader acknowledges the command, and returns the result.
func (c *cluster) commit(g raft.GroupID, cmd string) (result any) {
	c.t.Helper()
	c.until("a command is committed", func() bool {
		var err error
		result, err = c.leader(g).propose(g, []byte(cmd))
		return err == nil
	})
	return result
}

func (h *host) awaitLine(g raft.GroupID, line string) {
	h.cluster.t.Helper()
	h.cluster.until(fmt.Sprintf("%s has %.20q", h.Name, line), func() bool { return slices.Contains(h.machines[g].(*diary).read(), line) })
}

// cutOff breaks all links, and lets none be made with the named node.
func (c *cluster) cutOff(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.away = name
	for _, conn := range c.links {
		conn.Close()
	}
	c.links = nil
}

func (c *cluster) stop() {
	for _, h := range c.hosts {
		h.stop()
	}
}
