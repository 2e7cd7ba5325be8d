package segmentstore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// silenceTimeout is how long past its round trip a peer that owes an answer may be silent before it is avoided.
	silenceTimeout = 200 * time.Millisecond
	// refusalMemory is how long a full or draining peer is avoided for copies.
	refusalMemory = time.Second
	maxPending    = 8192
)

var (
	errRefused = errors.New("refused")
	errNoLink  = errors.New("no link")
	errSilent  = errors.New("no answer in time")
)

// An answer is how one request to one peer ended.
type answer struct {
	link *link
	data []byte
	err  error
}

func (a answer) name() string {
	if a.link == nil {
		return ""
	}
	return a.link.name
}

func (a answer) incarnation() incarnation {
	if a.link == nil {
		return 0
	}
	return a.link.incarnation
}

type request struct {
	kind    transport.Kind
	head    canon.Value
	payload [][]byte
}

type pending struct {
	kind    transport.Kind
	sent    time.Time
	answers chan<- answer // has room, or is nil
}

// A link carries this gateway's requests to one incarnation of one peer.
type link struct {
	greeting
	conn *transport.Conn

	// leastRoundTrip is the quickest answer that the link has had.
	leastRoundTrip atomic.Int64

	mu        sync.Mutex
	pending   []pending // oldest first, which is the order of the answers
	roundTrip time.Duration
	refused   time.Time
	told      fill
	closed    bool
}

// send reports whether the request went out, in which case exactly one answer will follow.
func (l *link) send(r request, answers chan<- answer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || len(l.pending) >= maxPending || l.conn.Send(r.kind, r.head, r.payload...) != nil {
		return false
	}
	l.pending = append(l.pending, pending{r.kind, time.Now(), answers})
	return true
}

// overdue returns how far the peer is past the silence allowed to one that owes an answer; negative if it is not.
func (l *link) overdue() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	allowed := silenceTimeout + l.roundTrip
	if len(l.pending) == 0 {
		return -allowed
	}
	return min(time.Since(l.pending[0].sent), time.Since(l.conn.Heard())) - allowed
}

// queued returns how long the oldest request has waited, which is about how long a new one would.
func (l *link) queued() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.pending) == 0 {
		return 0
	}
	return time.Since(l.pending[0].sent)
}

func (l *link) answering() bool { return l.overdue() < 0 }

func (l *link) distance() time.Duration { return time.Duration(l.leastRoundTrip.Load()) }

func (l *link) fill() fill {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.told
}

func (l *link) takesCopies() bool {
	l.mu.Lock()
	refusing := time.Since(l.refused) < refusalMemory
	l.mu.Unlock()
	return !refusing && l.answering()
}

// read hands out answers until the link fails, then fails those still owed.
func (l *link) read() error {
	var err error
	for err == nil {
		err = l.readAnswer()
	}
	l.conn.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.pending {
		if p.answers != nil {
			p.answers <- answer{link: l, err: errNoLink}
		}
	}
	l.pending, l.closed = nil, true
	return err
}

func (l *link) readAnswer() error {
	frame, err := l.conn.Next()
	if err != nil || frame.Kind == kindHeartbeat {
		return err
	}
	a := answer{link: l}
	if frame.Kind != kindYes {
		a.err = errRefused
	} else if a.data, err = l.conn.Payload(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.pending) == 0 {
		return fmt.Errorf("gateway %s answered a request that was not made", l.name)
	}
	if err := frame.Decode(&l.told); err != nil {
		return err
	}
	p := l.pending[0]
	l.pending[0], l.pending = pending{}, l.pending[1:]
	// The estimate falls at once and rises slowly, so that a pause does not buy the peer a longer timeout.
	l.roundTrip = min(time.Since(p.sent), l.roundTrip+time.Millisecond)
	l.leastRoundTrip.Store(int64(min(l.distance(), time.Since(p.sent))))
	if p.kind == kindCopy && a.err != nil {
		l.refused = time.Now()
	}
	if p.answers != nil {
		p.answers <- a
	}
	return nil
}
