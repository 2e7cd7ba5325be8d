// Package memnet is a network in memory, for nodes that share a process and a simulated clock.
// Package tcp reaches its hosts. They can be cut off from each other, and can crash.
package memnet

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/transport/tcp"
)

var (
	// hosts has a *Host for each IP address.
	hosts    sync.Map
	lastHost atomic.Uint32
)

func init() { tcp.Simulated = network{} }

// A Host is one machine.
type Host struct {
	IP net.IP

	mu        sync.Mutex
	lastPort  int
	listeners map[int]*listener
	// life ends with a crash.
	life  context.Context
	crash func()
	// cuts has a channel for each cut of the packets to a host, which is closed when it heals.
	cuts map[*Host][]chan struct{}
}

// NewHost returns one with an address of its own. That is on the loopback, so a dial that bypasses package tcp goes nowhere else.
func NewHost() *Host {
	n := lastHost.Add(1) + 1<<8
	h := &Host{IP: net.IPv4(127, byte(n>>16), byte(n>>8), byte(n)), lastPort: 1 << 15, listeners: map[int]*listener{}, cuts: map[*Host][]chan struct{}{}}
	h.life, h.crash = context.WithCancel(context.Background())
	hosts.Store(h.IP.String(), h)
	return h
}

// Crash closes the host's connections and ports. What ran on it can open no more connections.
func (h *Host) Crash() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.crash()
	h.life, h.crash = context.WithCancel(context.Background())
}

// Cut holds up all that the host sends to another, until heal is called.
func (h *Host) Cut(to *Host) (heal func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	healed := make(chan struct{})
	h.cuts[to] = append(h.cuts[to], healed)
	return func() { close(healed) }
}

// cutTo returns a cut that has not healed, or nil.
func (h *Host) cutTo(to *Host) chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	for cuts := h.cuts[to]; len(cuts) > 0; cuts = h.cuts[to] {
		select {
		case <-cuts[0]:
			h.cuts[to] = cuts[1:]
		default:
			return cuts[0]
		}
	}
	return nil
}

// awaitPath returns once the host's packets reach another.
func (h *Host) awaitPath(ctx context.Context, to *Host) error {
	for healed := h.cutTo(to); healed != nil; healed = h.cutTo(to) {
		select {
		case <-healed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (h *Host) newAddress() *net.TCPAddr {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastPort++
	return &net.TCPAddr{IP: h.IP, Port: h.lastPort}
}

// Listen opens a port, or any that is free for 0.
func (h *Host) Listen(port int) (net.Listener, error) {
	l := &listener{address: &net.TCPAddr{IP: h.IP, Port: port}, arrivals: make(chan net.Conn)}
	if port == 0 {
		l.address = h.newAddress()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if before := h.listeners[port]; before != nil && before.open.Err() == nil {
		return nil, syscall.EADDRINUSE
	}
	l.life = h.life
	l.open, l.shut = context.WithCancel(h.life)
	h.listeners[l.address.Port] = l
	return l, nil
}

type network struct{}

func find(address string) (_ *Host, port int) {
	ip, digits, _ := net.SplitHostPort(address)
	found, _ := hosts.Load(ip)
	port, _ = net.LookupPort("tcp", digits)
	h, _ := found.(*Host)
	return h, port
}

func (network) Has(address string) bool {
	h, _ := find(address)
	return h != nil
}

func (network) Listen(address string) (net.Listener, error) {
	h, port := find(address)
	return h.Listen(port)
}

func (network) Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	to, port := find(address)
	if timeout > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return currentDialler(to).dial(ctx, to, port)
}

func (from dialler) dial(ctx context.Context, to *Host, port int) (net.Conn, error) {
	conn, err := from.connect(ctx, to, port)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: &net.TCPAddr{IP: to.IP, Port: port}, Err: err}
	}
	return conn, nil
}
