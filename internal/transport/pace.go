package transport

import (
	"errors"
	"syscall"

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
	return c.setOption(func(fd int) error {
		limitBackOff(fd)
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// UseBBR has the kernel pace what this end sends by delay. CUBIC, the usual default, takes each lost packet for
// congestion, and sends 2 Mbit/s at 80 ms and 1% loss. It fails unless the machine allows the process to choose BBR.
func (c *Conn) UseBBR() error { return c.setOption(paceByDelay) }

// Losses counts the link's packets so far, and those that loss has held up.
func (c *Conn) Losses() (lost, all uint32) {
	_ = c.setOption(func(fd int) error { // A closed socket has none.
		lost, all = losses(fd)
		return nil
	})
	return lost, all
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
	if s.tcp == nil {
		return true
	}
	room := true
	if raw, err := s.tcp.SyscallConn(); err == nil {
		_ = raw.Write(func(fd uintptr) bool {
			room = writable(int(fd))
			return room || !wait
		})
	}
	return room
}

func (c *Conn) setOption(set func(fd int) error) error {
	if c.socket.raw == nil {
		return errors.ErrUnsupported
	}
	return setOption(c.socket.raw, set)
}

func setOption(raw syscall.RawConn, set func(fd int) error) error {
	var refused error
	err := raw.Control(func(fd uintptr) { refused = set(int(fd)) })
	return errors.Join(err, refused)
}
