package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A readMark follows how far a socket's reader has got. It counts bytes, so a peer that
// sends without pause cannot hold it back, and a reader that gets no core cannot move it.
type readMark struct {
	// The reader has had taken bytes. It had dealt with done of them when it last asked for more.
	taken, done atomic.Uint64
	// waiting belongs to the reader, and is in the order of its offsets.
	waiting []afterReading

	mu sync.Mutex
	// All that came by passed is done. By probedAt, probed bytes had come.
	passed, probedAt time.Time
	probed           uint64
}

// An afterReading is called once the reader has dealt with that much of the stream.
type afterReading struct {
	offset uint64
	call   func()
}

// asksForMore comes before each read that may wait.
func (m *readMark) asksForMore() {
	done := m.taken.Load()
	for m.done.Store(done); len(m.waiting) > 0 && m.waiting[0].offset <= done; m.waiting = slices.Delete(m.waiting, 0, 1) {
		m.waiting[0].call()
	}
}

// AfterReading is for a link's reader. Its later reads call f once it has dealt with all that has reached this machine by now, unless the link ends there.
func (c *Conn) AfterReading(f func()) {
	c.socket.mark.waiting = append(c.socket.mark.waiting, afterReading{c.Arrived(), f})
}

func (s *socket) Read(p []byte) (n int, err error) {
	if s.greeting && s.mark.taken.Load() > maxHandshakeBytes {
		return 0, errLongHandshake
	}
	s.mark.asksForMore()
	if n = copy(p, s.peeked); n > 0 {
		s.peeked = nil
	} else {
		n, err = s.read(p)
	}
	s.mark.taken.Add(uint64(n))
	return n, err
}

// CaughtUp reports whether whatever came by t has been read and dealt with. It is for links that a port from Listen accepted.
// While bytes keep coming, only a later call can find that, and t must stay the same.
func (c *Conn) CaughtUp(t time.Time) bool {
	m := &c.socket.mark
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pass() && m.passed.Before(t) {
		m.probedAt, m.probed = time.Now(), c.Arrived()
		m.pass()
	}
	return !m.passed.Before(t) || c.closed()
}

// closed reports whether nothing more can be read.
func (c *Conn) closed() bool {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	return c.socket.closed
}

// Full reports whether the kernel wants no more, so that what is unwritten waits for the peer and not for this process.
func (c *Conn) Full() (full bool) {
	_ = c.socket.next().setOption(func(fd int) error { // A closed socket holds nothing up.
		full = !writable(fd)
		return nil
	})
	return full
}

// pass reports whether the reader has got as far as the last probe.
func (m *readMark) pass() bool {
	if m.done.Load() < m.probed {
		return false
	}
	m.passed = m.probedAt
	return true
}

// writable reports whether the kernel wants more. A write is no test of that: it still fills the last packet, to 64 KiB.
// A socket that has failed is writable, and its next write says why.
func writable(fd int) bool {
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
	return n > 0 || err != nil
}

// Arrived returns how many bytes of the link have reached this machine, read or not.
func (c *Conn) Arrived() uint64 { return c.socket.arrived() }

// arrived takes how many bytes of the connection have been read, which is all that a stand-in can tell.
func (w wire) arrived(taken uint64) (bytes uint64) {
	if w.raw == nil {
		return taken
	}
	_ = w.setOption(func(fd int) error { // Nothing more comes of a closed socket.
		bytes = arrived(fd, taken)
		return nil
	})
	return bytes
}

// Consumed returns how many had been read before the socket's latest read. So if it is less than
// an earlier Arrived, that read began with bytes which had come by then.
func (c *Conn) Consumed() uint64 { return c.socket.mark.done.Load() }
