package ingest

import (
	"errors"
	"io"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// defaultMemory is the budget of a server that is given none.
	defaultMemory = 2 << 30
	// connectionBytes covers an RTMP connection's buffers, and what one may send before it shows a stream key.
	connectionBytes = 128 << 10
	// broadcastBytes covers a broadcast's own state, with its parameter sets.
	broadcastBytes = 256 << 10
	// streamBytes is the most that a broadcast and its connection need beside media. SRT's queues need the most.
	streamBytes = 2 << 20
	// A stream is read in pieces of pieceBytes. A body's buffer starts at firstBytes, and doubles.
	pieceBytes, firstBytes = 32 << 10, 4 << 10
)

// keepRoom reserves memory for a channel whose media was just listed, so that no other can take it off air.
// The room is for the frames of the next segment, the segment made of them, and three more in flight, as in an outage.
func (s *Server) keepRoom(channel string, listedBytes, fixedBytes int) {
	s.memory.Reserve(channel, 5*listedBytes+fixedBytes)
}

// readBody reads a body of known length. Its memory is taken as it arrives, so that merely claiming a length holds none.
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

// A demuxer is an mpegts.Reader whose unfinished frames are counted.
type demuxer struct {
	mpegts.Reader
	held *budget.Hold
}

func (d *demuxer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		piece := rest[:min(len(rest), pieceBytes)]
		// A frame's buffer grows by a quarter at a time. Rounding keeps the hold still for most packets.
		if err := d.held.Resize((d.Buffered()*5/4/pieceBytes + 2) * pieceBytes); err != nil {
			return 0, err
		}
		if _, err := d.Reader.Write(piece); err != nil {
			return 0, err
		}
		rest = rest[len(piece):]
	}
	return len(data), nil
}

func outOfMemory(err error) bool { return errors.Is(err, budget.ErrFull) }
