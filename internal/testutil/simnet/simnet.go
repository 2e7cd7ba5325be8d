// Package simnet runs real nodes on a simulated clock, over connections in memory, so that a test's outcome
// does not depend on how fast or crowded the machine is. Time passes only while every node waits. It is for tests only.
package simnet

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/transport"
)

const (
	host = "127.77.0.1"
	// Each direction takes delay, and holds this many writes of up to packetBytes.
	delay, packets, packetBytes = 500 * time.Microsecond, 256, 16 << 10
)

var (
	listeners sync.Map
	lastPort  atomic.Int32
)

func init() {
	dialTCP := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, host+":") {
			return dial(ctx, address)
		}
		return dialTCP(ctx, network, address)
	}
}

// Test runs f beside other tests, on a clock of its own. All that f starts must end with it.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The clock stops with the test, and would strand whatever has yet to wind down.
		f(t)
	})
}

// Run is Test for a subtest.
func Run(t *testing.T, name string, f func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, f) })
}

type listener struct {
	address  *net.TCPAddr
	arrivals chan net.Conn
	open     context.Context
	shut     func()
}

// Listen returns a port that transport.Dial and transport.DialContext can reach. It closes with the test. A benchmark gets a real one.
func Listen(t testing.TB) net.Listener {
	if _, timed := t.(*testing.B); timed {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = l.Close() })
		return l
	}
	l := &listener{address: newAddress(), arrivals: make(chan net.Conn)}
	l.open, l.shut = context.WithCancel(context.Background())
	listeners.Store(l.address.String(), l)
	t.Cleanup(l.shut)
	return l
}

// Serve answers plain HTTP until the test ends, and returns its address.
func Serve(t testing.TB, handler http.HandlerFunc) string {
	l, server := Listen(t), &http.Server{Handler: handler, ErrorLog: crash.ServerLog()}
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { _ = server.Close() })
	return l.Addr().String()
}

func newAddress() *net.TCPAddr {
	return &net.TCPAddr{IP: net.ParseIP(host), Port: int(lastPort.Add(1))}
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Close() error {
	l.shut()
	return nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arrivals:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func dial(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(2 * delay)
	found, ok := listeners.Load(address)
	if !ok {
		return nil, syscall.ECONNREFUSED
	}
	l, from := found.(*listener), newAddress()
	client, near := net.Pipe()
	server, far := net.Pipe()
	select {
	case l.arrivals <- conn{server, l.address, from}:
		go carry(far, near)
		go carry(near, far)
		return conn{client, from, l.address}, nil
	case <-l.open.Done():
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type conn struct {
	net.Conn
	local, remote net.Addr
}

func (c conn) LocalAddr() net.Addr  { return c.local }
func (c conn) RemoteAddr() net.Addr { return c.remote }

// carry delivers what was written before a close, as TCP does.
func carry(to, from net.Conn) {
	type packet struct {
		data []byte
		due  time.Time
	}
	line := make(chan packet, packets)
	go func() {
		defer to.Close()
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // What is sent to an end that has closed is lost.
		}
	}()
	defer close(line)
	for buffer := make([]byte, packetBytes); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		line <- packet{append([]byte(nil), buffer[:n]...), time.Now().Add(delay)}
	}
}
