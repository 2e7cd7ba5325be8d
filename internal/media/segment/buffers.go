package segment

import (
	"math/bits"
	"sync"
)

// This file recycles the memory of pieces that have one owner and a short life: video frames, and the parts of an output.
// Each is a stream's whole bitrate, which would otherwise be cleared, and bring the next collection nearer.

// Sizes rise in classSteps to each doubling. Smaller buffers than leastPooled are cheaper to allocate.
const (
	classBits   = 2
	classSteps  = 1 << classBits
	leastPooled = 2 << 10
)

var pools [bits.UintSize * classSteps]sync.Pool

// classOf returns the largest class of at most that many bytes, its size, and the step to the next.
func classOf(bytes int) (class, size, step int) {
	shift := bits.Len(uint(bytes)) - 1 - classBits
	return shift*classSteps + bytes>>shift - classSteps, bytes >> shift << shift, 1 << shift
}

// NewBuffer returns an empty buffer with that much room, which may hold old bytes.
func NewBuffer(bytes int) []byte {
	if bytes <= leastPooled {
		return make([]byte, 0, bytes)
	}
	below, size, step := classOf(bytes - 1)
	if buffer, ok := pools[below+1].Get().(*[]byte); ok {
		return *buffer
	}
	return make([]byte, 0, size+step)
}

// FreeBuffer takes a buffer to which nothing else refers.
func FreeBuffer(data []byte) {
	if cap(data) > leastPooled {
		class, _, _ := classOf(cap(data))
		pools[class].Put(new(data[:0]))
	}
}
