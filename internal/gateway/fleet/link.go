package fleet

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const (
	// The scheduler is told of messages that the gateway wrote this late, so that it does not hold the delay against their worker.
	lateWrite = 2 * scheduler.TickEvery
	// Messages share a system call until they have this much of sources.
	batchBytes = 32 << 10
)

// A link implements scheduler.Link. A failed send ends it, which its reader then reports.
type link struct {
	*transport.Conn
	fleet   *Fleet
	key     proof.Key
	engine  string
	process work.Process
	// makesParts says that its protocol has them.
	makesParts bool
	chatter    *rate.Limiter
	line       line
	wake       chan struct{}
	// ended is closed once the scheduler has had its last message.
	ended chan struct{}
	// posted counts its events.
	posted atomic.Uint64
	// lastRead is the task of the last result that has been read, until the writer tells the worker.
	lastRead atomic.Uint64

	mu     sync.Mutex
	outbox []scheduler.Send
	// The outbox has had messages since queuedAt, and the writer has owed some since owedAt. Each is zero if there are none.
	queuedAt, owedAt time.Time
	// tasks holds those that were written and are not yet answered. The reader needs nothing else to check an output.
	tasks map[work.TaskID]*task

	// The rest belongs to the goroutine that owns the scheduler.
	worker *scheduler.Worker
	// draining says that its engine has been retired.
	draining bool
	// All that came by caughtUp has been handled. All that came by readTo is among the first readPosted events.
	caughtUp, readTo    time.Time
	handled, readPosted uint64
}

// A task is what a link's reader knows of one.
type task struct {
	seg     *Segment
	attempt work.TaskID
	profile proof.Profile
	// evidence holds the outputs on which a referee is ruling.
	evidence []*scheduler.Output
	// paid names the ticket that came with it.
	paid proof.Hash
	// ended says that the trailer was sent. The link's lock guards it.
	ended bool
	// The reader keeps the output here, unless it overran its bound.
	pieces  [][]byte
	bytes   int
	overran bool
	// inParts says that it owes a receipt for each part, of which the reader has had partsRead.
	inParts   bool
	partsRead int
	cutter    validate.PartCutter
}

func (f *Fleet) newLink(conn *transport.Conn, engine string, process work.Process) *link {
	return &link{
		Conn: conn, fleet: f, key: conn.Peer().Key, engine: engine, process: process, chatter: rate.NewLimiter(messagesPerSecond, messageBurst),
		tasks: map[work.TaskID]*task{}, wake: make(chan struct{}, 1), ended: make(chan struct{}),
	}
}

// leave posts one of the link's events, and wakes nobody.
func (l *link) leave(e func()) {
	l.posted.Add(1)
	l.fleet.enqueue(event{link: l, run: e})
}

// CaughtUp follows the link's bytes through the kernel, the reader and the mailbox. Each stage is passed by a count
// that was fixed beforehand, so nothing that the worker sends can put it off.
func (l *link) CaughtUp(t time.Time) bool {
	l.mu.Lock()
	owedAt := cmp.Or(l.owedAt, l.queuedAt)
	l.mu.Unlock()
	if l.pass() && l.caughtUp.Before(t) && (owedAt.IsZero() || owedAt.After(t) || l.Full()) && l.Conn.CaughtUp(t) {
		l.readTo, l.readPosted = t, l.posted.Load()
		l.pass()
	}
	return !l.caughtUp.Before(t)
}

func (l *link) pass() bool {
	if l.handled >= l.readPosted {
		l.caughtUp = l.readTo
	}
	return l.handled >= l.readPosted
}

// Queue implements scheduler.Link. The writer is woken at the end of the turn.
func (l *link) Queue(send scheduler.Send) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.outbox = append(l.outbox, send); len(l.outbox) == 1 {
		l.queuedAt, l.fleet.unwoken = time.Now(), append(l.fleet.unwoken, l)
	}
}

// write sends what is queued until the link has ended. It gives the kernel only what the line can soon carry, so the
// queue stays here, where what goes stale can be dropped.
func (l *link) write() {
	var sends []scheduler.Send
	for drainedAt := time.Now(); ; clear(sends) {
		l.mu.Lock()
		queuedAt := l.queuedAt
		sends, l.outbox, l.owedAt, l.queuedAt = l.outbox, sends[:0], queuedAt, time.Time{}
		l.mu.Unlock()
		if len(sends) == 0 {
			select {
			case <-l.wake:
				continue
			case <-l.Done():
				return
			}
		}
		if late := min(time.Since(queuedAt), time.Since(drainedAt)); late > lateWrite {
			l.leave(func() { l.worker.Excuse(late) })
		}
		if id := l.lastRead.Swap(0); id != 0 {
			l.Hold(work.KindRead, &work.Cancel{ID: work.TaskID(id)})
		}
		held := 0
		for i, send := range sends {
			if !send.Stale() {
				l.prepare(send)
				l.HoldUntil(send.Expiry, send.Kind, send.Head, send.Payload)
				held += len(send.Payload)
			} else if assign, ok := send.Head.(*work.Assign); ok {
				for _, t := range assign.Tasks {
					l.leave(func() { l.fleet.scheduler.Unsent(l.worker, t.ID) })
				}
			}
			if held >= batchBytes || i == len(sends)-1 {
				l.Drain()
				held, drainedAt = 0, time.Now()
			}
		}
	}
}

// prepare signs a message's tickets, and tells the reader what answers to expect.
func (l *link) prepare(send scheduler.Send) {
	switch m := send.Head.(type) {
	case *work.Assign:
		for _, offered := range m.Tasks {
			t := &task{seg: send.Owner.(*Segment), evidence: send.Evidence, attempt: m.Tasks[0].ID, profile: offered.Profile, paid: l.sign(offered.Pay), inParts: m.InParts}
			l.mu.Lock()
			l.tasks[offered.ID] = t
			l.mu.Unlock()
		}
	case *work.Cancel:
		if r := send.Recalled; r != nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.tasks[m.ID] = &task{seg: send.Owner.(*Segment), profile: r.Profile, paid: proof.Digest(l.fleet.config.Network, &r.Ticket), ended: true}
		}
	case *work.Repay:
		l.sign(&m.Pay)
	case *work.Trailer:
		for i := range m.Repays {
			l.sign(&m.Repays[i].Pay)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, t := range l.tasks {
			t.ended = t.ended || t.attempt == m.Attempt
		}
	}
}

// sign returns the digest by which a receipt names the ticket. A referee has none.
func (l *link) sign(pay *work.Pay) (digest proof.Hash) {
	if config := &l.fleet.config; pay != nil {
		config.Incarnation.Sign(config.Network, &pay.Ticket)
		digest = proof.Digest(config.Network, &pay.Ticket)
	}
	return digest
}

// task returns nil unless the worker has yet to answer it. If this is its answer, the link forgets it.
func (l *link) task(id work.TaskID, answer bool) *task {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.tasks[id]
	if answer {
		delete(l.tasks, id)
	}
	return t
}
