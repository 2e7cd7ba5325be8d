package transport

import "time"

// DeliverWithin closes the link unless all that the kernel now holds for the peer has reached it by then.
// DropUnacknowledged alone waits for as long as a few bytes keep getting through.
func (c *Conn) DeliverWithin(timeout time.Duration) {
	for _, w := range c.socket.wires() {
		if acknowledged, written := w.delivery(); acknowledged < written {
			time.AfterFunc(timeout, func() {
				if acknowledged, _ := w.delivery(); acknowledged < written {
					c.Close()
				}
			})
		}
	}
}

func (w wire) delivery() (acknowledged, written uint64) {
	_ = w.setOption(func(fd int) error { // A closed socket delivers nothing more.
		acknowledged, written = delivery(fd)
		return nil
	})
	return acknowledged, written
}
