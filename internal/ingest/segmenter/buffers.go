package segmenter

import (
	"math/bits"
	"sync"
)

// This file recycles the memory of video frames, which is a stream's whole bitrate and lives for two GOPs at most.

// Sizes rise in classSteps to each doubling. Smaller frames than leastPooled are cheaper to allocate.
const (
	classBits   = 2
	classSteps  = 1 << classBits
	leastPooled = 2 << 10
)

var framePools [bits.UintSize * classSteps]sync.Pool

// classOf returns the largest class of at most that many bytes, its size, and the step to the next.
func classOf(bytes int) (class, size, step int) {
	shift := bits.Len(uint(bytes)) - 1 - classBits
	return shift*classSteps + bytes>>shift - classSteps, bytes >> shift << shift, 1 << shift
}

// newFrame returns an empty buffer with that much room.
func newFrame(bytes int) []byte {
	if bytes <= leastPooled {
		return make([]byte, 0, bytes)
	}
	below, size, step := classOf(bytes - 1)
	if buffer, ok := framePools[below+1].Get().(*[]byte); ok {
		return *buffer
	}
	return make([]byte, 0, size+step)
}

// freeFrame takes a buffer to which nothing else refers.
func freeFrame(data []byte) {
	if cap(data) > leastPooled {
		class, _, _ := classOf(cap(data))
		framePools[class].Put(new(data[:0]))
	}
}
