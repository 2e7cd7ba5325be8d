package transport

import (
	"net"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/transport/tcp"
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
	direct *tcp.Conn
	mark   readMark

	mu     sync.Mutex // TLS may also write while it reads.
	corked bool
	sealed *[]byte
}

// newSocket takes a TCP connection, or a test's stand-in for one.
func newSocket(conn net.Conn, direct bool) *socket {
	s := &socket{Conn: conn}
	if plain, ok := conn.(*net.TCPConn); ok {
		if s.direct = tcp.Direct(plain); direct {
			s.Conn = s.direct
		}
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

// expire applies to the flushes that follow.
func (s *socket) expire(at time.Time) {
	if s.direct != nil {
		s.direct.Expire(at)
	}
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
	_, err := s.Conn.Write(*sealed)
	return err
}

// tryFlush writes what the kernel takes at once, and reports whether that was all.
func (s *socket) tryFlush() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.direct == nil || s.sealed == nil {
		return s.sealed == nil
	}
	n, _ := s.direct.TryWrite(*s.sealed) // An error shows again at the flush that follows.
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
	return newSocket(conn, true), nil
}
