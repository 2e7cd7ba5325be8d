package transport

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// unsentBytes is how much the kernel may hold that it has yet to send once. What is in flight is not limited.
	unsentBytes = 16 << 10
	// Up to readyBytes may wait for the writer, so that small frames still share a system call.
	readyBytes = 8 << 10
)

// LimitUnsent keeps the kernel's queue short, so that Ready follows the network. Otherwise it may hold megabytes.
// It also has lost packets sent again promptly, where the kernel can, since all that is queued waits for them.
func (c *Conn) LimitUnsent() error {
	return c.socket.setOption(func(fd int) error {
		limitBackOff(fd)
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// lineCounts are a connection's packets so far, and its round trips.
type lineCounts struct {
	sent, resent, came, cameAfterHole uint32
	// resentNeedlessly counts those of which the peer got two.
	resentNeedlessly   uint32
	timedOut           bool
	trip, shortestTrip time.Duration
}

func (w wire) count() (n lineCounts) {
	_ = w.setOption(func(fd int) error { // A closed socket has none.
		n = count(fd)
		return nil
	})
	return n
}

// Losses counts the link's packets so far, and those that loss has held up.
func (c *Conn) Losses() (lost, all uint32) {
	for _, w := range c.socket.wires() {
		n := w.count()
		lost, all = lost+n.resent+n.cameAfterHole, all+n.sent+n.came
	}
	return lost, all
}

// QueueDelay returns how much longer the link's round trips have lately taken than its shortest.
func (c *Conn) QueueDelay() (longest time.Duration) {
	for _, w := range c.socket.wires() {
		n := w.count()
		longest = max(longest, n.trip-n.shortestTrip)
	}
	return longest
}

// Ready reports whether little waits to be written. If not, wake is called once the writer has caught up or failed.
// It replaces the wake of any earlier call, and runs on a goroutine of its own.
func (c *Conn) Ready(wake func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.err != nil || c.aborted != nil || c.finishing:
		return true // Send fails at once.
	case c.writing && !c.socketFull && c.backlog < readyBytes, !c.writing && c.socket.hasRoom(false):
		return true
	case !c.writing:
		c.writing, c.socketFull = true, true
		go func() {
			c.socket.hasRoom(true)
			c.write()
		}()
	}
	c.wake = wake
	return false
}

// hasRoom reports whether the kernel wants more, and may wait until it does.
func (s *socket) hasRoom(wait bool) bool {
	room := true
	if raw := s.next().raw; raw != nil {
		_ = raw.Write(func(fd uintptr) bool {
			room = writable(int(fd))
			return room || !wait
		})
	}
	return room
}

// setOption applies to each connection of the link, now and later.
func (s *socket) setOption(set func(fd int) error) error {
	s.mu.Lock()
	s.options = append(s.options, set)
	s.mu.Unlock()
	return s.each(func(w wire) error { return w.setOption(set) })
}

func (w wire) setOption(set func(fd int) error) error {
	if w.raw == nil {
		return nil // A connection in memory has no kernel to tell.
	}
	return setOption(w.raw, set)
}

func setOption(raw syscall.RawConn, set func(fd int) error) error {
	var refused error
	err := raw.Control(func(fd uintptr) { refused = set(int(fd)) })
	return errors.Join(err, refused)
}
