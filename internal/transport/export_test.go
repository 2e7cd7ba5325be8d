package transport

// ReadsLanes reports whether the reader has left the first connection.
func (c *Conn) ReadsLanes() bool { return c.socket.lanesFrom.Load() > 0 }
