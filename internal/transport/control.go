package transport

import (
	"net"
	"time"
)

// This file keeps small, urgent messages moving on a link that media has filled. See journal/decisions/gateways/full-link.md.

// leastResendWait outlasts the 40 ms for which a peer may hold an acknowledgement back.
const leastResendWait = 50 * time.Millisecond

// ResendSoon has a connection between nodes recover quickly from a lost packet. A full link drops some of every connection's,
// and TCP would wait 200 ms, and twice as long after each further loss. Every link has it. An option that the kernel lacks is left out.
func ResendSoon(conn net.Conn) {
	_ = newWire(conn).setOption(func(fd int) error { // Only a connection that is not TCP fails.
		resendSoon(fd)
		return nil
	})
}

// Expedite is for a link that carries no media. Its packets pass those of other links in this machine's own queue.
func (c *Conn) Expedite() {
	_ = c.socket.setOption(func(fd int) error { // Only a link that is not TCP fails.
		sendFirst(fd)
		return nil
	})
}
