package ingest

import (
	"errors"

	"github.com/tombola-live/tombola/internal/gateway/budget"
)

const (
	// defaultMemory is the budget of a server that is given none.
	defaultMemory = 2 << 30
	// ConnectionBytes covers an RTMP connection's buffers, and what one may send before it shows a stream key.
	ConnectionBytes = 128 << 10
	// broadcastBytes covers a broadcast's own state, with its parameter sets.
	broadcastBytes = 256 << 10
	// StreamBytes is the most that a broadcast and its connection need beside media. SRT's queues need the most.
	StreamBytes = 2 << 20
	// PieceBytes is how much of a stream is read at a time.
	PieceBytes = 32 << 10
)

// Reserve keeps memory for a channel whose media was just listed, so that no other can take it off air.
// The room is for the frames of the next segment, the segment made of them, and three more in flight, as in an outage.
func (s *Server) Reserve(channel string, listedBytes, fixedBytes int) {
	s.Memory.Reserve(channel, 5*listedBytes+fixedBytes)
}

// OutOfMemory reports whether the budget refused something.
func OutOfMemory(err error) bool { return errors.Is(err, budget.ErrFull) }
