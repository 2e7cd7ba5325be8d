// Package readers gives viewers and CDNs the CPU that a gateway's broadcasts leave.
//
// Go has no priorities: a segment's every step would wait behind all requests that are ready. So answers
// are let out a batch at a time, and the next batch waits until everything else in the process has run.
package readers

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

const (
	// A round's batch is the CPU that the last round took, over leastShare. So a backlog of segments does not shut
	// readers out, and shows as delay before it starves them. Batches would grow without end if costs were that many times too low.
	leastShare = 3
	// These bound the batch for each core, which is what readers add to each of a segment's steps.
	leastBatch, largestBatch = time.Millisecond, 20 * time.Millisecond
	// A crowd is this many of one channel's answers that wait. Fewer show only that the gateway is busy.
	crowd = 32
	// A crowd's newcomers are held aside while one in it has waited for closedAfter. Whoever leaves sooner has not given up waiting.
	closedAfter = 250 * time.Millisecond
	// Its impatient viewers are refused after refuseAfter: before a player asks a second gateway too, and late enough that it is not back at once.
	refuseAfter = 400 * time.Millisecond
	// They may leave at any time after hangsUpAfter. A caller that is still there after patient has outwaited them.
	hangsUpAfter, patient = time.Second, 3 * time.Second
)

var errBusy = errors.New("this gateway has more viewers than CPU for them; try again, or try another gateway")

// A Queue hands out turns to each channel in rotation, so that one channel's crowd does not hold up the others' viewers.
type Queue struct {
	spent       chan struct{}
	connections atomic.Uint64
	impatient   impatience

	gaveUp, gaveUpAfterAccept lastSeen

	mu sync.Mutex
	// credit is what is left of this round's batch. New connections may take most of it, since any may be a publisher's.
	batch, credit, acceptCredit time.Duration
	began                       sync.Cond // a round
	lanes                       map[string]*lane
	rotation                    []*lane
	turns, rounds               uint64
	// answers counts those for which no viewer has been let in, and onTime those since the last that was late.
	answers, onTime int
}

// New returns a queue, which gives out only one batch until it is run.
func New() *Queue {
	q := &Queue{spent: make(chan struct{}, 1), lanes: map[string]*lane{}, batch: leastBatch, credit: leastBatch, acceptCredit: forAccepts(leastBatch)}
	q.began.L = &q.mu
	return q
}

// Run begins a round whenever the last batch is running out, until ctx ends. Nothing waits after that.
func (q *Queue) Run(ctx context.Context) error {
	defer q.round(time.Now(), time.Hour)
	idle, err := cores.NewEcho()
	if err != nil {
		return err
	}
	defer idle.Close()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.spent:
		}
		before := cores.CPUTime()
		idle.Wait()
		procs := time.Duration(runtime.GOMAXPROCS(0))
		q.round(time.Now(), min(max((cores.CPUTime()-before)/leastShare, leastBatch*procs), largestBatch*procs))
	}
}

func (q *Queue) round(now time.Time, batch time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	accepted, acceptsOwe, answersOwe := forAccepts(q.batch)-q.acceptCredit, max(-q.acceptCredit, 0), max(-q.credit, 0)
	q.batch, q.credit, q.acceptCredit = batch, max(batch-accepted, batch-forAccepts(batch)), forAccepts(batch)
	// One handshake or one large answer can cost several batches. Whichever was forgiven that would take the other's share.
	q.spend(&q.acceptCredit, acceptsOwe)
	q.spend(&q.credit, answersOwe)
	q.rounds++
	q.began.Broadcast()
	for q.credit > 0 && len(q.rotation) > 0 {
		l := q.rotation[0]
		if q.rotation = q.rotation[1:]; len(l.byAge) == 0 {
			delete(q.lanes, l.channel)
			continue
		}
		t, refusal := l.next(now)
		q.noteAnswer(now, l, t)
		l.remove(t)
		q.spend(&q.credit, t.cost)
		q.rotation = append(q.rotation, l)
		t.given <- refusal
	}
}

// forAccepts is generous because any connection may be a sender's. The accept queue holds viewers back when their answers fall behind.
func forAccepts(batch time.Duration) time.Duration { return batch * 3 / 4 }

func (q *Queue) spend(credit *time.Duration, cost time.Duration) {
	if *credit -= cost; *credit < q.batch/8 {
		wake(q.spent)
	}
}

// wait returns nil when an answer may be sent.
func (q *Queue) wait(ctx context.Context, channel string, c connection, cost time.Duration) (err error) {
	q.mu.Lock()
	if q.credit > 0 {
		q.spend(&q.credit, cost)
		q.mu.Unlock()
		return nil
	}
	l := q.lanes[channel]
	if l == nil {
		l = &lane{channel: channel}
		q.lanes[channel], q.rotation = l, append(q.rotation, l)
	}
	q.turns++
	t := &turn{connection: c.number, number: q.turns, round: q.rounds, cost: cost, since: time.Now(), given: make(chan error, 1)}
	t.refusable = cost > largeCost && q.impatient.has(c.redials)
	l.add(t)
	q.mu.Unlock()

	waiting.Inc()
	defer waiting.Dec()
	select {
	case err = <-t.given:
	case <-ctx.Done():
		q.mu.Lock()
		l.remove(t)
		q.mu.Unlock()
		err = ctx.Err()
	}
	if err != nil && time.Since(t.since) > closedAfter && !errors.Is(context.Cause(ctx), connlimit.ErrEvicted) {
		if q.noteGivingUp(true); c.redials != "" {
			q.impatient.note(c.redials)
		}
	}
	return err
}

// accept counts a new connection, once their part of a batch has room.
func (q *Queue) accept(cost time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.acceptCredit <= 0 {
		q.began.Wait()
	}
	q.spend(&q.acceptCredit, cost)
}

// overdue reports whether some crowd waits so long even for its refusals that it is about to hang up.
func (q *Queue) overdue() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	return slices.ContainsFunc(q.rotation, func(l *lane) bool { return l.overdue(now) })
}
