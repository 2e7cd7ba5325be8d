package ingest

import (
	"maps"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/proof"
)

// Unanswered tracks the segments of which a sender has heard no decision. After an outage, only the sender
// knows how old they are, and the playlist would hold later ones back for them. It is safe for concurrent use.
type Unanswered struct {
	mu        sync.Mutex
	broadcast uint64
	ingested  map[proof.Position]time.Time
}

// Sent notes a segment. A later broadcast replaces the one before.
func (u *Unanswered) Sent(src *proof.Source, ingested time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ingested == nil || src.Broadcast > u.broadcast {
		u.broadcast, u.ingested = src.Broadcast, map[proof.Position]time.Time{}
	}
	if src.Broadcast == u.broadcast {
		u.ingested[src.Position] = ingested
		// The last overdue position stands for all before it, but not to a segment in flight that is itself that old.
		overdue := u.overdue(src)
		maps.DeleteFunc(u.ingested, func(p proof.Position, _ time.Time) bool { return p+maxFlights < overdue })
	}
}

// Answered forgets a segment that was decided, and those that were overdue when it was first sent.
func (u *Unanswered) Answered(src *proof.Source, ingested time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.ingested, func(p proof.Position, at time.Time) bool {
		return src.Broadcast == u.broadcast && (p == src.Position || p < src.Position && ingested.Sub(at) >= deadlines.Gap)
	})
}

// Overdue returns the value of Segment.Overdue for a segment that is sent now.
func (u *Unanswered) Overdue(src *proof.Source) proof.Position {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.overdue(src)
}

func (u *Unanswered) overdue(src *proof.Source) (next proof.Position) {
	for p, at := range u.ingested {
		if src.Broadcast == u.broadcast && p < src.Position && time.Since(at) >= deadlines.Gap {
			next = max(next, p+1)
		}
	}
	return next
}
