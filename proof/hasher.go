package proof

import (
	"slices"
	"sync"

	"lukechampine.com/blake3"
)

// serialBytes is the most that the library hashes on one goroutine. Waking others costs more than the hashing.
const serialBytes = 48 << 10

// A Hasher keeps up with bytes that only grow, so that little is left to hash at their end. The zero value is ready.
type Hasher struct {
	state  *blake3.Hasher
	hashed int
}

// Follow takes all of the bytes so far.
func (h *Hasher) Follow(data []byte) {
	if h.state == nil {
		if len(data) <= serialBytes {
			return // So few are cheaper to hash at once, with no state.
		}
		h.state = blake3.New(len(Hash{}), nil)
	}
	for piece := range slices.Chunk(data[h.hashed:], serialBytes) {
		_, _ = h.state.Write(piece) // It cannot fail.
	}
	h.hashed = len(data)
}

// Sum takes the whole, and returns its hash.
func (h *Hasher) Sum(data []byte) (sum Hash) {
	if h.Follow(data); h.state == nil {
		return blake3.Sum256(data)
	}
	h.state.Sum(sum[:0])
	return sum
}

// A state takes 18 KB, which is a third of a usual part.
var hashStates = sync.Pool{New: func() any { return blake3.New(len(Hash{}), nil) }}

func sumOnce(data []byte) Hash {
	var h Hasher
	if len(data) > serialBytes {
		h.state = hashStates.Get().(*blake3.Hasher)
		defer hashStates.Put(h.state)
		h.state.Reset()
	}
	return h.Sum(data)
}
