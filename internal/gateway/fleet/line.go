package fleet

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// The time that a smaller payload takes to come says little of its line.
	timedBytes = 16 << 10
	// A line's rate is the mean of about this many of its latest bytes.
	rateOverBytes = 2 << 20
	// A line is lossy, or full, if one in lossyShare of its last lossOver packets was held up by a loss.
	lossyShare, lossOver = 100, 1000
	// A stretch of so many packets shows whether a line is clear, and that holds for as long as its next segment may take.
	stretchPackets, stretchLasts = 50, 3 * time.Second
	// A full link adds more than this to the round trips of all that crosses it.
	leastQueue = 10 * time.Millisecond
)

// A line is what a link's reader has seen of the network between the worker and the gateway.
type line struct {
	bytes, seconds float64
	lost, packets  uint32
	countedAt      time.Time
	lossy          atomic.Bool
	// kbps is 0 until it is known.
	kbps atomic.Uint32
	last atomic.Pointer[stretch]
}

// A stretch is the packets since the one before. It is clear if none was lost or waited in a queue.
type stretch struct {
	ended         time.Time
	lost, packets uint32
	clear         bool
}

// vote is 1 for a line that has lately been clear, -1 for one that has not, and 0 for one that has been idle.
func (n *line) vote(now time.Time) int {
	switch s := n.last.Load(); {
	case s == nil || now.Sub(s.ended) > stretchLasts:
		return 0
	case s.clear:
		return 1
	}
	return -1
}

// Kbps implements scheduler.Link.
func (l *link) Kbps() uint32 { return l.line.kbps.Load() }

// timePayload takes a payload that has just been read. A worker writes each at once, so the line set its pace.
func (l *link) timePayload(bytes int, began time.Time) {
	if bytes < timedBytes {
		return
	}
	n := &l.line
	kept := max(1-float64(bytes)/rateOverBytes, 0)
	n.bytes, n.seconds = kept*n.bytes+float64(bytes), kept*n.seconds+time.Since(began).Seconds()
	n.kbps.Store(uint32(min(8e-3*n.bytes/n.seconds, 1e9)))
}

func (l *link) countLosses(now time.Time) {
	if n := &l.line; now.Sub(n.countedAt) >= time.Second {
		n.countedAt = now
		lost, packets := l.Losses()
		if last := cmp.Or(n.last.Load(), new(stretch)); packets-last.packets >= stretchPackets {
			n.last.Store(&stretch{now, lost, packets, lost == last.lost && l.QueueDelay() < leastQueue})
		}
		if packets-n.packets >= lossOver {
			n.lossy.Store(lossyShare*(lost-n.lost) >= packets-n.packets)
			n.lost, n.packets = lost, packets
		}
	}
}
