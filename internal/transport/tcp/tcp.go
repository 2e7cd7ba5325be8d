// Package tcp reads and writes sockets without telling the Go scheduler.
//
// The standard library announces each call as one that may block. That wakes the runtime's monitor
// thread, which gives the core to another thread if the call takes over 20 µs, as any large one does.
// But these sockets never block, so all of that is waste.
//
// It is only for a process with a frequent timer, as gateways and ledger nodes have. The monitor is what
// preempts a goroutine, and once idle it sleeps until the next timer. A worker would miss its pulses.
package tcp

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// A Conn is a net.TCPConn with cheaper Read and Write. Deadlines and Close act on them as usual.
type Conn struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out transfer
}

// A transfer is the state of one direction. It lives in the Conn so that a call allocates nothing.
type transfer struct {
	mu    sync.Mutex
	step  func(fd uintptr) (finished bool)
	data  []byte
	n     int
	errno syscall.Errno
	wait  bool
	// expiry, if set, is when writes begin to fail.
	expiry time.Time
}

// Direct wraps a connection.
func Direct(conn *net.TCPConn) *Conn {
	c := &Conn{TCPConn: conn}
	c.raw, _ = conn.SyscallConn() // It fails only for a nil connection.
	c.in.step, c.out.step = c.in.read, c.out.write
	return c
}

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := c.run("read", &c.in, c.raw.Read, p, true)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) { return c.run("write", &c.out, c.raw.Write, p, true) }

// TryWrite writes as much as the kernel takes at once.
func (c *Conn) TryWrite(p []byte) (int, error) { return c.run("write", &c.out, c.raw.Write, p, false) }

// Expire fails writes from the given time on, or never if it is zero. A deadline would not do: it
// waits for a timer, which a process that wakes from a pause may fire after the write.
func (c *Conn) Expire(at time.Time) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	c.out.expiry = at
}

func (c *Conn) run(op string, t *transfer, poll func(func(uintptr) bool) error, p []byte, wait bool) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.data, t.n, t.errno, t.wait = p, 0, 0, wait
	err := poll(t.step)
	t.data = nil
	if failed, ok := err.(*net.OpError); ok { //nolint:errorlint // It is not wrapped.
		failed.Op = op // net/http knows a client that has left by this name.
	} else if t.errno != 0 {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.errno)}
	}
	return t.n, err
}

func (t *transfer) read(fd uintptr) bool {
	for {
		switch n, errno := read(fd, t.data); errno {
		case 0:
			t.n = n
			return true
		case syscall.EINTR:
		case syscall.EAGAIN:
			return false
		default:
			t.errno = errno
			return true
		}
	}
}

func (t *transfer) write(fd uintptr) bool {
	for t.n < len(t.data) {
		if !t.expiry.IsZero() && time.Until(t.expiry) <= 0 {
			t.errno = syscall.ETIMEDOUT
			return true
		}
		switch n, errno := write(fd, t.data[t.n:]); errno {
		case 0:
			t.n += n
		case syscall.EINTR:
		case syscall.EAGAIN:
			return !t.wait
		default:
			t.errno = errno
			return true
		}
	}
	return true
}
