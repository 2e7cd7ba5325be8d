package transport

import "time"

// A Path is what the kernel has seen of the network under a link. Its counts only rise, and wrap around.
type Path struct {
	// Sent and Received count packets with data.
	Sent, Received uint32
	// Resent counts those that were sent again, Needless those of them that had not been lost, and Reordered those that came after a missing one.
	Resent, Needless, Reordered uint32
	// TimedOut says that it has had to resend for lack of any acknowledgement, and still has none.
	TimedOut bool
	// Queue is how much longer round trips have lately taken than the shortest.
	Queue time.Duration
}

// Path is zero where the kernel does not tell. Unlike the time of an answer, it does not depend on either process having a CPU.
func (c *Conn) Path() Path {
	n := c.socket.count()
	return Path{
		Sent: n.sent, Received: n.came, Resent: n.resent, Needless: n.resentNeedlessly, Reordered: n.cameAfterHole,
		TimedOut: n.timedOut, Queue: n.trip - n.shortestTrip,
	}
}
