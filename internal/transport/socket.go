package transport

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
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

// A socket lies under TLS, which would make a system call for each record of 16 KB and block in it.
// Once corked, it gathers the records instead, until they are flushed.
type socket struct {
	net.Conn
	tcp  *net.TCPConn
	raw  syscall.RawConn
	mark readMark
	// expiry, if set, is when flushes begin to fail. It belongs to the goroutine that flushes.
	expiry time.Time

	mu     sync.Mutex // TLS may also write while it reads.
	corked bool
	sealed *[]byte
}

// newSocket takes a TCP connection, or a test's stand-in for one.
func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	if s.tcp, _ = conn.(*net.TCPConn); s.tcp != nil {
		s.raw, _ = s.tcp.SyscallConn() // It fails only for a nil connection.
	}
	return s
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if !s.corked {
		s.mu.Unlock()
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
func (s *socket) write(p []byte, wait bool) (written int, err error) {
	if s.raw == nil || wait && s.expiry.IsZero() {
		return s.Conn.Write(p)
	}
	closed := s.raw.Write(func(fd uintptr) bool {
		for written < len(p) && err == nil {
			if !s.expiry.IsZero() && !time.Now().Before(s.expiry) {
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

// sockets is a listener whose connections can be corked.
type sockets struct{ net.Listener }

func (l sockets) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newSocket(conn), nil
}
