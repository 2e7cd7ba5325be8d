package tcp

import (
	"errors"
	"syscall"
	"time"
)

var epoch = time.Now()

// begin comes before each system call, and returns the time since the epoch.
func (t *transfer) begin() time.Duration {
	if dryAt := t.dryAt.Load(); dryAt > 0 {
		t.dryAt.Store(-dryAt)
	}
	return time.Since(epoch)
}

// Drained reports whether the reader has taken every byte that came by t, and has asked for more. t must be past.
func (c *Conn) Drained(t time.Time) bool {
	dryAt := c.in.dryAt.Load()
	if dryAt != 0 && time.Duration(dryAt).Abs() >= t.Sub(epoch) {
		return true
	}
	if dryAt <= 0 {
		return false
	}
	// The reader is waiting, but it may only have been given no core since.
	var peeked error
	_ = c.raw.Control(func(fd uintptr) { _, _, peeked = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) })
	return errors.Is(peeked, syscall.EAGAIN) && c.in.dryAt.Load() == dryAt
}

// Blocked reports whether the last write found the socket full.
func (c *Conn) Blocked() bool { return c.out.dryAt.Load() > 0 }
