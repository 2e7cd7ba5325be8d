package fleet

import (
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
)

// A line is what a link's reader has seen of the network between the worker and the gateway.
type line struct {
	bytes, seconds float64
	lost, packets  uint32
	countedAt      time.Time
	lossy          atomic.Bool
	// kbps is 0 until it is known.
	kbps atomic.Uint32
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
		if lost, packets := l.Losses(); packets-n.packets >= lossOver {
			n.lossy.Store(lossyShare*(lost-n.lost) >= packets-n.packets)
			n.lost, n.packets = lost, packets
		}
	}
}
