package segmentstore

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A request that is also put to a second peer moves its bytes twice. That cures one frozen peer. But when all are busy any of them may be
// silent for a moment, and repeats make them busier. So a gateway suspects only a few peers a second, and then bears with all of them.
// See journal/decisions/gateways/passing-over-few.md.
const (
	suspicionsPerSecond = 2
	// The burst is leastSuspicions, or half of the peers, since a whole zone falls silent at once.
	leastSuspicions = 8
	// A peer is suspected at most once in suspectedFor. A gateway that has run out of suspicions is patient for as long.
	suspectedFor = time.Second
)

// suspicions is safe for concurrent use.
type suspicions struct {
	left    *rate.Limiter
	spentAt atomic.Pointer[time.Time]
}

func newSuspicions() *suspicions {
	return &suspicions{left: rate.NewLimiter(suspicionsPerSecond, leastSuspicions)}
}

func (s *suspicions) setPeers(count int) { s.left.SetBurst(max(leastSuspicions, count/2)) }

func (s *suspicions) spent() bool {
	at := s.spentAt.Load()
	return at != nil && time.Since(*at) < suspectedFor
}

// suspect reports whether another peer may be asked in this one's place. All requests that one silence holds up count as one.
func (l *link) suspect() bool {
	if l.silence() >= lostAfter {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch s := l.suspicions; {
	case time.Since(l.suspectedAt) < suspectedFor || l.suspectedAt.After(l.conn.Heard()):
	case s.spent():
		return false
	case s.left.Allow():
		l.suspectedAt = time.Now()
	default:
		s.spentAt.Store(new(time.Now()))
		return false
	}
	return true
}

// patient reports whether a peer's silence may well be this gateway's own trouble, or everybody's. To send anything again would only add to that.
func (l *link) patient() bool { return l.ownLink.full() || l.suspicions.spent() }
