package ingest

import (
	"errors"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// positions gives a broadcast's segments their places in the playlist. It is safe for concurrent use, and its lock also guards each flight's place.
type positions struct {
	unanswered Unanswered

	mu sync.Mutex
	// current has the broadcast's number, which is 0 off air, and the position of its next segment.
	current playview.Broadcast
	// placed is the number of the last flight that was given a position in current.
	placed int
	// kept has the positions that a restart has kept for flights, by their numbers.
	kept map[int]proof.Position
	// broken says that a segment with a discontinuity was lost, or that its position is used again.
	broken bool
}

func (p *positions) progress() playview.Broadcast {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current
}

func (p *positions) number() uint64 { return p.progress().Number }

// begin goes on in a broadcast that has started.
func (p *positions) begin(started playview.Broadcast) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current = started
}

// restart is begin, but keeps a position for that flight and each that has left since, because they learn of it in any order.
func (p *positions) restart(started playview.Broadcast, from *Flight) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current, p.kept = started, map[int]proof.Position{}
	for n := from.number; n <= p.placed; n++ {
		p.kept[n] = p.current.Next
		p.current.Next++
	}
}

// leave goes off air after so many flights. None of them may get a position in a later broadcast.
func (p *positions) leave(launched int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current, p.kept, p.placed = playview.Broadcast{}, nil, launched+1
}

// oweDiscontinuity puts one before the next segment.
func (p *positions) oweDiscontinuity() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.broken = true
}

// place gives a segment the next position. It reports false for one that would then follow a later part of the stream.
func (p *positions) place(f *Flight) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	position, kept := p.kept[f.number]
	if delete(p.kept, f.number); !kept {
		if f.number < p.placed {
			return false
		}
		p.placed, position = f.number, p.current.Next
		f.header.Discontinuity = f.header.Discontinuity || p.broken
		p.current.Next++
		p.broken = false
	}
	f.header.Broadcast, f.header.Position = p.current.Number, position
	if !f.ingested.IsZero() {
		p.unanswered.Sent(f.name(), f.ingested)
	}
	return true
}

// end gives a flight what its last chunk shows. It returns the flight's place, and whether it follows a discontinuity.
func (p *positions) end(f *Flight, last datedChunk) (name *proof.Source, discontinuity bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// The segment before may have been lost since this one began.
	f.ingested, f.unread, f.discontinuity, p.broken = last.ingested, last.unread, last.Discontinuity || p.broken, false
	p.unanswered.Sent(f.name(), f.ingested)
	return f.name(), f.discontinuity
}

func (p *positions) of(f *Flight) proof.Position {
	p.mu.Lock()
	defer p.mu.Unlock()
	return f.header.Position
}

// lose takes a segment of the current broadcast that was refused. If no gateway can have heard of its position, that may go to the next.
func (p *positions) lose(f *Flight, refusal error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch src := &f.header; {
	case f.Opened, src.Broadcast != p.current.Number:
	case !f.gapReported && src.Position+1 == p.current.Next && (errors.Is(refusal, ErrNoFunds) || errors.Is(refusal, ErrOverloaded)):
		// Players get over one discontinuity far better than over a run of gaps.
		p.current.Next, p.broken, f.GaveBack = src.Position, true, true
	default:
		p.broken = p.broken || src.Discontinuity || f.discontinuity
	}
}

// skip makes gaps of the next few, as soon as a later one is opened.
func (p *positions) skip(count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current.Next += proof.Position(count); count > 0 {
		p.unanswered.Sent(&proof.Source{Broadcast: p.current.Number, Position: p.current.Next - 1}, time.Now().Add(-deadlines.Gap))
	}
}

// rewind gives the next segments the positions from first on, until resume is called.
func (p *positions) rewind(first proof.Position) (resume func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := p.current.Next
	p.current.Next = first
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.current.Next = max(p.current.Next, next)
	}
}
