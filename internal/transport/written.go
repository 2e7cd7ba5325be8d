package transport

import "time"

// WrittenUpTo returns a time before which every frame that was sent has gone to the kernel, or waits only for the peer to make room.
func (c *Conn) WrittenUpTo() time.Time {
	c.mu.Lock()
	now, writing, wroteAt := time.Now(), c.writing, c.born.Add(c.wroteAt)
	c.mu.Unlock()
	if writing && !c.Full() {
		return wroteAt
	}
	return now
}
