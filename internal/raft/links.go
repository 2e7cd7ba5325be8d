package raft

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/internal/transport"
)

const protocol transport.Family = "tombola-replica"

const (
	// kindOpen begins a link that carries packets both ways.
	kindOpen transport.Kind = iota + 1
	kindPing
	kindPacket
	// kindSnapshot begins a link of its own, so that a large snapshot holds up no heartbeat. Its data follows as kindPart.
	kindSnapshot
	kindPart
)

const (
	redialInterval = 50 * time.Millisecond
	// pingInterval is well within the time for which a follower backs a silent leader.
	pingInterval = 125 * time.Millisecond
	// After a partition, a new connection is much quicker than TCP's retries on the old one, whose waits have been doubling.
	// So another is dialled once a link has been silent for doubtAfter.
	doubtAfter = 4 * pingInterval
	// A link is dropped after silentPings of its own pings with nothing heard.
	silentPings = 16
)

var limits = transport.Limits{Head: 1 << 30, Payload: partBytes, Backlog: 256 << 20}

// links carries packets between ledger nodes. Each dials all others, and any link serves both ways,
// which lets a node that is not a member yet get its answers.
type links struct {
	node    *Node
	tls     *tls.Config
	running sync.WaitGroup

	mu sync.Mutex
	// ctx is that of the last call of keep.
	ctx     context.Context
	dialers map[string]context.CancelFunc // by address
	open    map[string][]*transport.Conn  // by name, newest last
	// addresses holds where each name was last reached, and names who was last reached at each address.
	addresses, names map[string]string
}

func newLinks(n *Node) *links {
	return &links{
		node: n, tls: n.cfg.Identity.ClientTLS(n.cfg.Network.Key, n.cfg.Network.NodeRole(), protocol.Names()...),
		dialers: map[string]context.CancelFunc{}, open: map[string][]*transport.Conn{},
		addresses: map[string]string{}, names: map[string]string{},
	}
}

// Protocol takes links from the other ledger nodes.
func (n *Node) Protocol() transport.Protocol {
	return transport.Protocol{Family: protocol, Limits: limits, Serve: func(_ context.Context, conn *transport.Conn) error {
		if peer := conn.Peer(); peer.Role != n.cfg.Network.NodeRole() || peer.Cell() != n.cfg.Network.Cell() {
			return errors.New("only a ledger node may replicate, or in a cell a node of that cell")
		}
		first, err := conn.Next()
		switch {
		case err != nil:
			return err
		case first.Kind == kindSnapshot:
			return n.links.receiveSnapshot(conn, first)
		default:
			return n.links.carry(conn)
		}
	}}
}

// keep dials the given addresses, and no others, until ctx ends.
func (l *links) keep(ctx context.Context, addresses map[string]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ctx = ctx
	for address, cancel := range l.dialers {
		if !addresses[address] {
			cancel()
			delete(l.dialers, address)
		}
	}
	for address := range addresses {
		if l.dialers[address] == nil {
			ctx, cancel := context.WithCancel(ctx)
			l.dialers[address] = cancel
			l.running.Go(func() { l.redial(ctx, address) })
		}
	}
}

// nameAt returns the name of the node at an address, or the address if none has been reached there.
func (l *links) nameAt(address string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.names[address], address)
}

func (l *links) wait() { l.running.Wait() }

func (l *links) dial(ctx context.Context, address string) (*transport.Conn, error) {
	return transport.Dial(ctx, address, l.tls, limits)
}

// redial keeps a link to an address. While that is silent it dials another, and keeps whichever speaks first.
func (l *links) redial(ctx context.Context, address string) {
	var current *transport.Conn
	report := func(err error) {
		if ctx.Err() == nil {
			slog.Info("no link to a ledger node", "node", l.node.name, "address", address, "error", err)
		}
	}
	for reported := false; ctx.Err() == nil; pace.Sleep(ctx, redialInterval) {
		if current != nil && speaks(current) {
			continue
		}
		conn, err := transport.DialEagerly(ctx, address, l.tls, limits)
		if err != nil {
			if !reported {
				report(err)
			}
			reported = true
			continue
		}
		l.mu.Lock()
		l.addresses[conn.Peer().Name], l.names[address] = address, conn.Peer().Name
		l.mu.Unlock()
		switch {
		case conn.Peer().Name == l.node.name:
			conn.Close()
			return
		case current != nil && speaks(current):
			conn.Close()
			continue
		case current != nil:
			current.Close()
		}
		current, reported = conn, true // By its end.
		_ = conn.Send(kindOpen, nil)   // A broken link shows when it is read.
		l.running.Go(func() {
			defer context.AfterFunc(ctx, conn.Close)()
			report(l.carry(conn))
		})
	}
}

// speaks reports whether a link is open, and has lately been heard.
func speaks(conn *transport.Conn) bool {
	select {
	case <-conn.Done():
		return false
	default:
		return time.Since(conn.Heard()) < doubtAfter
	}
}

// carry uses a link until it breaks.
func (l *links) carry(conn *transport.Conn) error {
	name := conn.Peer().Name
	defer conn.Close()
	if name == l.node.name {
		return errors.New("the peer has this node's name")
	}
	l.mu.Lock()
	l.open[name] = append(l.open[name], conn)
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.open[name] = slices.DeleteFunc(l.open[name], func(c *transport.Conn) bool { return c == conn }); len(l.open[name]) == 0 {
			delete(l.open, name)
		}
	}()
	var read atomic.Pointer[time.Time]
	read.Store(new(conn.Heard()))
	go l.watch(conn, &read)
	for {
		frame, err := conn.Next()
		read.Store(new(conn.Heard()))
		if err == nil && frame.Kind == kindPacket {
			err = l.receive(name, frame)
		}
		if err != nil {
			return err
		}
	}
}

// watch drops a link that is silent, and tells the core of a frame that is slow to arrive. read is when bytes
// had last arrived at the end of the last frame.
func (l *links) watch(conn *transport.Conn, read *atomic.Pointer[time.Time]) {
	name, heard, silent := conn.Peer().Name, conn.Heard(), 0
	for ping := time.Tick(pingInterval); silent < silentPings; silent++ {
		select {
		case <-ping:
		case <-conn.Done():
			return
		}
		_ = conn.Send(kindPing, nil) // A broken link shows when it is read.
		if now := conn.Heard(); now.After(heard) {
			if heard, silent = now, 0; now.After(*read.Load()) {
				l.node.event(func(c *core.Core) { c.Receiving(name) })
			}
		}
	}
	conn.Close()
}

func (l *links) receive(from string, frame transport.Frame) error {
	p := new(core.Packet)
	if err := frame.Decode(p); err != nil {
		return fmt.Errorf("from %s: %w", from, err)
	}
	return l.deliver(from, p)
}

func (l *links) deliver(from string, p *core.Packet) error {
	if !l.node.event(func(c *core.Core) { c.Receive(from, p) }) {
		return errors.New("this node has stopped")
	}
	return nil
}

// send never blocks. It drops a packet that has no link; Raft sends again.
func (l *links) send(p *core.Packet) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.HasSnapshot() {
		ctx, address := l.ctx, l.addresses[p.To]
		l.running.Go(func() { l.sendSnapshot(ctx, address, p) })
		return
	}
	for name, conns := range l.open {
		if p.To == name || p.To == "" {
			_ = conns[len(conns)-1].Send(kindPacket, p) // A broken link shows when it is read.
		}
	}
}
