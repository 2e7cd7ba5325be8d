package ingest

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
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

// A segment is held up if it is undecided heldUpAfter its end.
const heldUpAfter = time.Second

var errShed = Reword(ErrUnavailable, "a segment was held up, and the ingest process needed its memory for the next; raise ingest.memory_mb to outlast longer outages")

// MakeRoom is for the Reclaim of a budget. It holds a channel's sender back while memory drains, so a backlog waits in its socket.
// If none does, it gives up the channel's oldest segment, so that an outage costs a gap and not the encoder.
func (s *Server) MakeRoom(channel string) bool {
	r := s.onAirFor(channel)
	if r == nil {
		return s.reclaimBorrowed(channel, heldUpAfter)
	}
	began, patience := s.present(), deadlines.Answer
	if r.encoder.request.Capabilities().Overruns || s.keeping.isFailing.Load() {
		patience = heldUpAfter
	}
	defer func() { r.encoder.heldForMemory.Add(int64(s.awakeSince(began))) }()
	if s.reclaimBorrowed(channel, patience) {
		return true
	}
	if oldest := r.submitter.ended.oldest(); oldest != nil {
		defer pace.AfterFunc(time.Until(oldest.at.Add(heldUpAfter)), func() { oldest.giveUp(errShed) }).Stop()
		<-oldest.done
		return true
	}
	// Its last flight may just have landed, or other channels have the memory. Theirs may drain for ever, though this will never fit.
	return s.reclaimBorrowed(channel, patience) || s.awaitAnyKept(patience-time.Duration(r.encoder.heldForMemory.Load()))
}

// noteMemoryWait counts the time that MakeRoom took as time that input lay unread, so that a backlog does not pass for live video.
func (p *pacer) noteMemoryWait() {
	if held := time.Duration(p.encoder.heldForMemory.Swap(0)); held > 0 {
		p.lastCut, p.unread.held = p.lastCut.Add(held), p.unread.held+held
	}
}

// An endedFlight is as much of one as is needed to give it up. It does not keep the bytes.
type endedFlight struct {
	at       time.Time
	position proof.Position
	giveUp   func(cause error)
	done     <-chan struct{}
}

func (f endedFlight) landed() bool { return closed(f.done) }

// endedFlights has a broadcast's, oldest first. It is safe for concurrent use.
type endedFlights struct {
	mu sync.Mutex
	// all may still have some that are over.
	all []endedFlight
}

func (e *endedFlights) add(f endedFlight) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.all = append(slices.DeleteFunc(e.all, endedFlight.landed), f)
}

// before returns the position after the newest that is still in flight, or 0.
func (e *endedFlights) before() (end proof.Position) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, f := range e.all {
		if !f.landed() {
			end = f.position + 1
		}
	}
	return end
}

func (e *endedFlights) oldest() *endedFlight {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.all = slices.DeleteFunc(e.all, endedFlight.landed); len(e.all) == 0 {
		return nil
	}
	return new(e.all[0])
}

// OutOfMemory reports whether the budget refused something.
func OutOfMemory(err error) bool { return errors.Is(err, budget.ErrFull) }
