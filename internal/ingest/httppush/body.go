package httppush

import (
	"io"

	"github.com/tombola-live/tombola/internal/gateway/budget"
)

// A body's buffer starts at firstBytes, and doubles.
const firstBytes = 4 << 10

// readBody reads a body of known length. Its memory is taken as it arrives, so that merely stating a length holds none.
// A body that fits its channel's reservation takes nobody else's room, and is read without copying.
func readBody(body io.Reader, length int, held *budget.Hold) (data []byte, err error) {
	size := min(length, firstBytes)
	if reserved, err := held.Check(length); err != nil {
		return nil, err
	} else if reserved {
		size = length
	}
	for ; len(data) < length; size = min(2*size, length) {
		if err := held.Resize(size); err != nil {
			return nil, err
		}
		have := len(data)
		data = append(make([]byte, 0, size), data...)[:size]
		if _, err := io.ReadFull(body, data[have:]); err != nil {
			return nil, err
		}
	}
	return data, nil
}
