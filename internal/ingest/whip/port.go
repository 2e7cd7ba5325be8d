package whip

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/transport/v5/stdnet"
)

const (
	socketBytes = 8 << 20
	// shareFor lets a predecessor finish the hand-over.
	shareFor = time.Second
	// A connected socket that has sent nothing for pinKeptFor has no session any more.
	pinKeptFor = time.Minute
)

// A Port is the one UDP port of all sessions. When a successor takes it, each sender gets a socket there that is connected to it,
// and that the kernel prefers to the successor's. See journal/decisions/ingest/port-hand-over.md.
type Port struct {
	*ice.UDPMuxDefault
	socket *socket
	public []netip.AddrPort
}

// Listen binds the port, which senders reach at the public addresses. It binds beside the connected sockets of any earlier process.
// One that succeeds another process's shares it for a moment longer.
func Listen(address string, public []netip.AddrPort, succeeds bool) (*Port, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return share(raw, true) }}
	conn, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	s := &socket{UDPConn: conn.(*net.UDPConn), answered: map[netip.AddrPort]time.Time{}, relayed: make(chan datagram, queuedArrivals), closed: make(chan struct{})}
	_ = s.SetReadBuffer(socketBytes) // The kernel may allow less.
	if succeeds {
		time.AfterFunc(shareFor, s.stopSharing)
	} else {
		s.stopSharing()
	}
	mux := ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: anyAddress{s}, Net: new(stdnet.Net), Logger: quiet.NewLogger("")})
	return &Port{mux, s, public}, nil
}

// GetListenAddresses gives each answer its candidates.
func (p *Port) GetListenAddresses() (all []net.Addr) {
	for _, address := range p.public {
		all = append(all, net.UDPAddrFromAddrPort(address))
	}
	return all
}

// anyAddress lets the library take packets for a public address that the socket is not bound to.
type anyAddress struct{ net.PacketConn }

func (anyAddress) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.IPv6unspecified} }

func share(raw syscall.RawConn, shared bool) (refusal error) {
	value := 0
	if shared {
		value = 1
	}
	err := raw.Control(func(fd uintptr) {
		refusal = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, value)
	})
	return errors.Join(err, refusal)
}

// A socket is the port's own until a hand-over, and from then on stands for its senders' connected ones.
type socket struct {
	*net.UDPConn
	relayed   chan datagram
	closed    chan struct{}
	closeOnce sync.Once

	mu sync.Mutex
	// answered has when each address was last sent anything. Only one that has shown its session's password ever is.
	answered map[netip.AddrPort]time.Time
	swept    time.Time
	// pinned is nil until a hand-over begins. left says that the port's own socket is closed.
	pinned map[netip.AddrPort]*net.UDPConn
	left   bool
}

type datagram struct {
	data []byte
	from net.Addr
}

func (s *socket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if n, from, err := s.UDPConn.ReadFrom(buffer); !errors.Is(err, net.ErrClosed) {
		return n, from, err
	}
	select {
	case d := <-s.relayed:
		return copy(buffer, d.data), d.from, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *socket) WriteTo(data []byte, to net.Addr) (int, error) {
	address := to.(*net.UDPAddr).AddrPort()
	address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
	s.mu.Lock()
	now, pinned := time.Now(), s.pinned[address]
	if s.answered[address] = now; now.Sub(s.swept) > lostAfter {
		s.swept = now
		maps.DeleteFunc(s.answered, func(_ netip.AddrPort, at time.Time) bool { return now.Sub(at) > lostAfter })
	}
	s.mu.Unlock()
	if pinned != nil {
		_ = pinned.SetReadDeadline(now.Add(pinKeptFor))
		return pinned.Write(data)
	}
	return s.UDPConn.WriteTo(data, to)
}

func (s *socket) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unpin(); s.left {
		return nil
	}
	return s.UDPConn.Close()
}

func (s *socket) setSharing(shared bool) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	return share(raw, shared)
}

func (s *socket) stopSharing() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pinned == nil {
		_ = s.setSharing(false) // It fails only once closed.
	}
}

// unpin needs s.mu.
func (s *socket) unpin() {
	for _, conn := range s.pinned {
		conn.Close()
	}
	s.pinned = nil
}

// PrepareHandOver lets a successor bind the port. Its senders' packets wait in the kernel until finish is called.
func (p *Port) PrepareHandOver() (finish func(taken bool), err error) {
	s := p.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pinned, err = map[netip.AddrPort]*net.UDPConn{}, s.setSharing(true)
	dialer := net.Dialer{LocalAddr: s.LocalAddr(), Control: func(_, _ string, raw syscall.RawConn) error { return share(raw, true) }}
	for address := range s.answered {
		if conn, failure := dialer.Dial("udp", address.String()); failure == nil {
			s.pinned[address] = conn.(*net.UDPConn)
			_ = s.pinned[address].SetReadBuffer(socketBytes)
		} else {
			err = errors.Join(err, failure)
		}
	}
	if err != nil {
		s.unpin()
		return nil, fmt.Errorf("WHIP's port: %w", errors.Join(err, s.setSharing(false)))
	}
	return s.finishHandOver, nil
}

func (s *socket) finishHandOver(taken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !taken {
		s.unpin()
		_ = s.setSharing(false) // It fails only once closed.
		return
	}
	for _, conn := range s.pinned {
		go s.relay(conn)
	}
	s.left = true
	_ = s.UDPConn.Close()
}

func (s *socket) relay(pinned *net.UDPConn) {
	defer pinned.Close()
	_ = pinned.SetReadDeadline(time.Now().Add(pinKeptFor))
	for {
		data := make([]byte, packetBytes)
		n, err := pinned.Read(data)
		if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			return
		} else if err != nil {
			continue // The sender's machine has said that its port is closed.
		}
		select {
		case s.relayed <- datagram{data[:n], pinned.RemoteAddr()}:
		case <-s.closed:
			return
		}
	}
}
