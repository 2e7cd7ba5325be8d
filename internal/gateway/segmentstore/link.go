package segmentstore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// silenceTimeout is how long past its round trip a peer that owes an answer may be silent before it is avoided.
	silenceTimeout = 200 * time.Millisecond
	// After lostAfter, a peer's copies are made again. Any sooner would take the CPU from the segments that move here from it.
	// hangUpAfter ends its link, so that a healed network is not left to TCP's back-off.
	lostAfter, hangUpAfter = 1200 * time.Millisecond, 5 * time.Second
	// A peer that was given up on, or whose answer took slowAnswer past its round trip, is passed over for slowMemory, if another can take the copy.
	slowAnswer, slowMemory = 400 * time.Millisecond, 10 * time.Second
	// New requests pass over a peer that has been silent for quickSilence, which is longer than between the heartbeats of a copy that is arriving.
	quickSilence = heartbeatInterval + 20*time.Millisecond

	maxPending = 8192
)

var (
	errRefused = errors.New("refused")
	errNoLink  = errors.New("no link")
	errSilent  = errors.New("no answer in time")
)

// An answer is how one request to one peer ended.
type answer struct {
	from greeting
	data []byte
	err  error
}

type request struct {
	kind    transport.Kind
	head    canon.Value
	payload [][]byte
	// answered, if set, is told whether the answer was yes. It must not use the link.
	answered func(ok bool)
}

func (r request) bytes() (total int) {
	for _, part := range r.payload {
		total += len(part)
	}
	return total
}

type pending struct {
	sent     time.Time
	answers  chan<- answer // has room, or is nil
	answered func(ok bool)
}

func (p pending) end(a answer) {
	if p.answered != nil {
		p.answered(a.err == nil)
	}
	if p.answers != nil {
		p.answers <- a
	}
}

// A link carries this gateway's requests to one incarnation of one peer.
type link struct {
	greeting
	peer    Peer
	conn    *transport.Conn
	awake   func() time.Duration
	ownLink *ownLink
	extra   *extra.Budget
	// placement says how safe a copy of this gateway's is there.
	placement zones.Placement
	node      rendezvous.Node
	opened    time.Time
	closed    atomic.Bool // written under mu

	mu      sync.Mutex
	pending []pending // oldest first, which is the order of the answers
	// owes is when the peer last answered, began to owe an answer or lost the link, by the clock of awake.
	owes                      time.Duration
	roundTrip, leastRoundTrip time.Duration
	told                      fill
	// slowAt is when it was last found slow.
	slowAt time.Time
	// sparedUntil is until when the peer has asked to be spared media.
	sparedUntil time.Time
}

// send reports whether the request went out, in which case exactly one answer will follow.
func (l *link) send(r request, answers chan<- answer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed.Load() || len(l.pending) >= maxPending || l.conn.Send(r.kind, r.head, r.payload...) != nil {
		return false
	}
	if l.pending = append(l.pending, pending{time.Now(), answers, r.answered}); len(l.pending) == 1 {
		l.owes = l.awake()
	}
	return true
}

// silence returns how long past its round trip the peer has owed an answer, and sent nothing. This gateway's own pauses do not count.
func (l *link) silence() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.pending) == 0 && !l.closed.Load() {
		return 0
	}
	return min(l.awake()-l.owes, time.Since(l.conn.Heard())) - l.roundTrip
}

// answering, like tendLinks, bears more while this gateway is patient.
func (l *link) answering() bool {
	if l.patient() {
		return l.silence() < lostAfter
	}
	return l.silence() < silenceTimeout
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

func (l *link) prompt() bool { return l.queued() < silenceTimeout }

// quick reports whether the peer is prompt, and has lately been so.
func (l *link) quick() bool {
	l.mu.Lock()
	wasSlow := time.Since(l.slowAt) < slowMemory
	l.mu.Unlock()
	return !wasSlow && l.prompt() && l.silence() < quickSilence
}

func (l *link) noteSlow() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.slowAt = time.Now()
}

func (l *link) distance() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.leastRoundTrip
}

func (l *link) fill() fill {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.told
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
		p.end(answer{from: l.greeting, err: errNoLink})
	}
	if len(l.pending) == 0 {
		l.owes = l.awake()
	}
	l.pending = nil
	l.closed.Store(true)
	return err
}

func (l *link) readAnswer() error {
	frame, err := l.conn.Next()
	if err != nil || frame.Kind != kindYes && frame.Kind != kindNo {
		return err
	}
	a := answer{from: l.greeting}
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
	took := time.Since(p.sent)
	l.roundTrip, l.leastRoundTrip, l.owes = min(took, l.roundTrip+time.Millisecond), min(took, l.leastRoundTrip), l.awake()
	if took-l.leastRoundTrip > slowAnswer {
		l.slowAt = time.Now()
	}
	p.end(a)
	return nil
}
