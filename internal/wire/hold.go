package wire

import (
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

// Hold is like Send, but leaves the frame to go with a later Send or Flush. Frames keep their order.
// A failed link shows when it is read.
func (c *Conn) Hold(kind Kind, head canon.Value, payload ...[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.backlog > c.limits.Backlog {
		c.fail(ErrBacklog)
	}
	if c.err == nil && !c.finishing {
		c.enqueue(kind, head, payload)
	}
}

// Flush writes the frames that are held, and never blocks.
func (c *Conn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tail == nil || c.writing {
		return
	}
	if len(c.queue) == 0 && len(*c.tail) <= burstBytes {
		_, err := c.tls.Write(*c.tail)
		release(c.tail)
		c.tail, c.backlog = nil, 0
		if err != nil {
			c.fail(err)
			return
		}
		if c.socket.tryFlush() {
			c.wroteAt = time.Since(c.born)
			return
		}
	}
	c.writing = true
	go c.write()
}
