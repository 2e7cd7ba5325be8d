package tcp

import (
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
	return c.Peek(make([]byte, 1)) == 0 && c.in.dryAt.Load() == dryAt
}

// Peek copies bytes that have come and are not yet read, and returns how many. It does not wait.
func (c *Conn) Peek(p []byte) (n int) {
	_ = c.raw.Control(func(fd uintptr) { n, _, _ = syscall.Recvfrom(int(fd), p, syscall.MSG_PEEK) }) // The next read fails too.
	return max(n, 0)
}

// Blocked reports whether the last write found the socket full.
func (c *Conn) Blocked() bool { return c.out.dryAt.Load() > 0 }
