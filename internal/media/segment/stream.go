// Package segment holds a source while it arrives, so that any number of readers can follow it or start it again.
package segment

import (
	"sync"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// Chunks get shorter toward a segment's nominal end, because only the last one is waited for.
// On a low-latency channel each part is, so all chunks are of the shortest.
const (
	LongestChunkMs  = 250
	shortestChunkMs = 60
)

// A Prefix is the start of a source. Its MPEG-TS ends between two frames, and never changes.
type Prefix struct {
	Data []byte
	// Frames is how many video frames after the pre-roll, in display order, are sure to be kept. All of them are in Data.
	Frames uint32
	// Ms is how much of the segment's duration that covers.
	Ms uint32
}

// A Trailer ends a segment.
type Trailer struct {
	// Source is the signed statement. Before the signer has it, it has only DurationMs, Frames and Discontinuity.
	Source proof.Source
	// Ingested is when the last byte was in hand, on this machine's monotonic clock. The 6 s count from it.
	Ingested time.Time
}

// A Snapshot is what a Stream's readers may see at one moment.
type Snapshot struct {
	Prefix
	// Mark is the signature of the prefix's proof.Mark, if its sender made one.
	Mark *proof.Signed
	// Trailer is set once Prefix is the whole source, and Err once it never will be.
	Trailer *Trailer
	Err     error
	// Changed is closed when there is a newer snapshot. It is nil in the last one.
	Changed <-chan struct{}
	// TrailerCame is when the stream got its Trailer.
	TrailerCame time.Time
}

// A Stream has one writer, who adds frames as they come. Its readers see them in chunks.
type Stream struct {
	// LowLatency is set, if at all, by the writer before it adds anything.
	LowLatency bool

	nominalMs uint32
	written   Prefix
	mark      *proof.Signed
	ended     chan struct{}

	mu      sync.Mutex
	shown   Snapshot
	changed chan struct{}
}

// New returns an empty stream for a segment that should last nominalMs, and have about sizeHint bytes.
func New(nominalMs uint32, sizeHint int) *Stream {
	s := &Stream{nominalMs: nominalMs, written: Prefix{Data: make([]byte, 0, sizeHint)}, ended: make(chan struct{}), changed: make(chan struct{})}
	s.shown.Changed = s.changed
	return s
}

// Whole returns a stream of one chunk. It keeps data.
func Whole(data []byte, trailer Trailer) *Stream {
	s := New(0, 0)
	s.written.Data = data
	s.End(nil, trailer)
	return s
}

// Adopt is for a writer with a buffer of its own. It takes data, uncopied, as all the bytes so far, for Append or End to show.
func (s *Stream) Adopt(data []byte) { s.written.Data = data }

// Room returns the empty buffer that follows the bytes so far. Frames that are written to it are not copied again.
func (s *Stream) Room() []byte { return s.written.Data[len(s.written.Data):] }

func (s *Stream) extended(data []byte) []byte {
	if room := s.Room(); len(data) > 0 && cap(room) > 0 && &room[:1][0] == &data[0] {
		return s.written.Data[:len(s.written.Data)+len(data)]
	}
	return append(s.written.Data, data...)
}

// Append copies in whole frames, with the totals that they bring the segment to.
func (s *Stream) Append(data []byte, frames, ms uint32) { s.AppendMarked(data, frames, ms, nil) }

// AppendMarked is Append with the signature of the mark of all bytes so far.
func (s *Stream) AppendMarked(data []byte, frames, ms uint32, mark *proof.Signed) {
	s.mark = mark
	if s.written = (Prefix{s.extended(data), frames, ms}); len(s.shown.Data) == 0 || s.UntilChunkMs() == 0 {
		s.show(nil, nil)
	}
}

// Show ends a chunk now, if readers have yet to see frames that are sure to be kept.
func (s *Stream) Show() {
	if s.written.Frames > s.shown.Frames {
		s.show(nil, nil)
	}
}

// UntilChunkMs returns how much more must be added before readers see any of it. It is for the writer.
func (s *Stream) UntilChunkMs() uint32 {
	// Only the writer changes shown, so it reads it without the lock.
	left := s.nominalMs - min(s.shown.Ms, s.nominalMs)
	if s.LowLatency {
		left = 0
	}
	due := s.shown.Ms + min(max(left/2, shortestChunkMs), LongestChunkMs)
	return due - min(s.written.Ms, due)
}

// End copies in the last frames, if any, and shows all with the trailer.
func (s *Stream) End(data []byte, trailer Trailer) {
	s.written, s.mark = Prefix{s.extended(data), trailer.Source.Frames, trailer.Source.DurationMs}, nil
	s.show(&trailer, nil)
}

// Abort says why the segment will have no trailer. It does nothing after End.
func (s *Stream) Abort(err error) { s.show(nil, err) }

// Memory returns how many bytes the stream holds. It is for the writer.
func (s *Stream) Memory() int { return cap(s.written.Data) }

// Ended is closed once the last snapshot is shown.
func (s *Stream) Ended() <-chan struct{} { return s.ended }

// Snapshot never blocks.
func (s *Stream) Snapshot() Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown
}

func (s *Stream) show(trailer *Trailer, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed == nil {
		return
	}
	close(s.changed)
	if s.changed = nil; trailer == nil && err == nil {
		s.changed = make(chan struct{})
	} else {
		close(s.ended)
	}
	s.shown = Snapshot{Prefix: s.written, Mark: s.mark, Trailer: trailer, Err: err, Changed: s.changed}
	if trailer != nil {
		s.shown.TrailerCame = time.Now()
	}
}
