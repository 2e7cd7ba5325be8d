package transport

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// buffers are shared, because most links are idle most of the time.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func release(buffer *[]byte) {
	if buffer != nil && cap(*buffer) <= 2*burstBytes {
		*buffer = (*buffer)[:0]
		buffers.Put(buffer)
	}
}

// A wire is a TCP connection, or a test's stand-in for one.
type wire struct {
	net.Conn
	tcp *net.TCPConn
	raw syscall.RawConn
}

func newWire(conn net.Conn) wire {
	w := wire{Conn: conn}
	if w.tcp, _ = conn.(*net.TCPConn); w.tcp != nil {
		w.raw, _ = w.tcp.SyscallConn() // It fails only for a nil connection.
	}
	return w
}

// A socket lies under TLS, which would make a system call for each record of 16 KB and block in it.
// Once corked, it gathers the records instead, until they are flushed.
type socket struct {
	wire
	mark readMark
	// expiry, if set, is when flushes begin to fail. It belongs to the goroutine that flushes.
	expiry time.Time
	// peeked was read to tell a link from a lane.
	peeked []byte
	// greeting is set during the handshake of a link that was accepted.
	greeting bool
	// endTurn, if set, ends the turn of its handshake.
	endTurn func()
	// peerKnows is the highest version that it offered in that.
	peerKnows uint32

	// lanes is set once all have joined, and widened once writes are to use them. They have been given spread bytes,
	// and are read from the offset lanesFrom, unless that is 0.
	lanes             atomic.Pointer[[laneCount]wire]
	widened           atomic.Bool
	spread, lanesFrom atomic.Uint64
	// dialled is set before lanes, if this end opened them. They then bring it no preamble.
	dialled bool

	mu             sync.Mutex // TLS may also write while it reads.
	corked, closed bool
	sealed         *[]byte
	joined         [laneCount]wire
	options        []func(fd int) error
}

func newSocket(conn net.Conn) *socket { return &socket{wire: newWire(conn)} }

func (s *socket) Close() error {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	return s.each(wire.Close)
}

func (s *socket) each(do func(wire) error) (err error) {
	for _, w := range s.wires() {
		err = cmp.Or(err, do(w))
	}
	return err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if !s.corked {
		s.mu.Unlock()
		if s.endTurn != nil {
			s.endTurn()
		}
		return s.Conn.Write(p)
	}
	defer s.mu.Unlock()
	if s.sealed == nil {
		s.sealed = buffers.Get().(*[]byte)
	}
	// Only a peer that asks for new keys without end can get here.
	if len(*s.sealed) > 4*burstBytes {
		return 0, ErrBacklog
	}
	*s.sealed = append(*s.sealed, p...)
	return len(p), nil
}

// write waits for room only if asked to. It looks at the clock before each system call. A deadline
// would not do: that waits for a timer, which a process that wakes from a pause may fire after the write.
func (w wire) write(p []byte, wait bool, expiry time.Time) (int, error) {
	if w.raw == nil || wait && expiry.IsZero() {
		return w.Write(p)
	}
	return w.writeRaw(p, wait, expiry)
}

func (w wire) writeRaw(p []byte, wait bool, expiry time.Time) (written int, err error) {
	closed := w.raw.Write(func(fd uintptr) bool {
		for written < len(p) && err == nil {
			if !expiry.IsZero() && !time.Now().Before(expiry) {
				err = os.ErrDeadlineExceeded
				break
			}
			switch n, failure := syscall.Write(int(fd), p[written:]); {
			case errors.Is(failure, syscall.EAGAIN):
				return !wait
			case !errors.Is(failure, syscall.EINTR):
				written, err = written+max(n, 0), os.NewSyscallError("write", failure)
			}
		}
		return true
	})
	return written, cmp.Or(closed, err)
}

// flush writes what was gathered. Only one goroutine at a time may flush.
func (s *socket) flush() error {
	s.mu.Lock()
	sealed := s.sealed
	s.sealed = nil
	s.mu.Unlock()
	if sealed == nil {
		return nil
	}
	defer release(sealed)
	_, err := s.write(*sealed, true)
	return err
}

// tryFlush writes what the kernel takes at once, and reports whether that was all.
func (s *socket) tryFlush() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raw == nil || s.sealed == nil {
		return s.sealed == nil
	}
	n, _ := s.write(*s.sealed, false) // An error shows again at the flush that follows.
	if n < len(*s.sealed) {
		*s.sealed = (*s.sealed)[n:]
		return false
	}
	release(s.sealed)
	s.sealed = nil
	return true
}
