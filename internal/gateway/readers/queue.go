// Package readers gives viewers and CDNs the CPU that a gateway's broadcasts leave.
//
// Go has no priorities: a segment's every step would wait behind all requests that are ready. So answers
// are let out a batch at a time, and the next batch waits until everything else in the process has run.
package readers

import (
	"container/heap"
	"container/list"
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// leastBatch is the work that each core is given for a round, and so what readers add to each of a segment's steps.
	leastBatch = 500 * time.Microsecond
	// A batch is at least this share of the last round, so that a backlog of segments does not shut readers out.
	leastShare = 3
	// A longer round is a pause of the whole process.
	longestRound = 100 * time.Millisecond
	// A large answer that has waited for holdFor is refused, before its player would give up and dial again.
	holdFor = time.Second
)

var errBusy = errors.New("this gateway has more viewers than CPU for them; try again, or try another gateway")

// A Queue hands out turns. Half go to the oldest connections, so that those who were watching go on undisturbed.
// Half go in order of arrival, so that everybody gets an answer, and no old connection can take all.
type Queue struct {
	spent       chan struct{}
	connections atomic.Uint64

	mu sync.Mutex
	// credit is what is left of this round's batch. New connections have a batch of their own, since any may be a publisher's.
	batch, credit, acceptCredit time.Duration
	nextRound                   chan struct{}
	byArrival                   list.List
	byAge                       ageHeap
	// ageLead is how much more has gone to the oldest connections than to the earliest requests.
	ageLead time.Duration
}

// A turn is an answer that waits.
type turn struct {
	connection uint64
	cost       time.Duration
	since      time.Time
	given      chan error

	place *list.Element // nil once it has left the queue
	index int
}

// New returns a queue, which gives out only one batch until it is run.
func New() *Queue {
	return &Queue{spent: make(chan struct{}, 1), nextRound: make(chan struct{}), batch: leastBatch, credit: leastBatch, acceptCredit: leastBatch}
}

// Run begins a round whenever the last batch is running out, until ctx ends.
func (q *Queue) Run(ctx context.Context) error {
	idle, err := newYielder()
	if err != nil {
		return err
	}
	defer idle.close()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.spent:
		}
		began := time.Now()
		idle.yield()
		now := time.Now()
		q.round(now, max(leastBatch, min(now.Sub(began), longestRound)/leastShare)*time.Duration(runtime.GOMAXPROCS(0)))
	}
}

func (q *Queue) round(now time.Time, batch time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.batch, q.credit, q.acceptCredit = batch, batch, batch
	close(q.nextRound)
	q.nextRound = make(chan struct{})
	for q.credit > 0 && len(q.byAge) > 0 {
		var refusal error
		t := q.byAge[0]
		if q.ageLead <= 0 {
			q.ageLead += t.cost
		} else {
			if t = q.byArrival.Front().Value.(*turn); t.cost > largeCost && now.Sub(t.since) > holdFor {
				t.cost, refusal = requestCost, errBusy
			}
			q.ageLead -= t.cost
		}
		q.remove(t)
		q.spend(&q.credit, t.cost)
		t.given <- refusal
	}
}

func (q *Queue) spend(credit *time.Duration, cost time.Duration) {
	if *credit -= cost; *credit < q.batch/2 {
		select {
		case q.spent <- struct{}{}:
		default:
		}
	}
}

// wait returns nil when an answer may be sent. Connections are numbered in the order in which they were opened.
func (q *Queue) wait(ctx context.Context, connection uint64, cost time.Duration) error {
	q.mu.Lock()
	if q.credit > 0 {
		q.spend(&q.credit, cost)
		q.mu.Unlock()
		return nil
	}
	t := &turn{connection: connection, cost: cost, since: time.Now(), given: make(chan error, 1)}
	t.place = q.byArrival.PushBack(t)
	heap.Push(&q.byAge, t)
	q.mu.Unlock()

	waiting.Inc()
	defer waiting.Dec()
	select {
	case err := <-t.given:
		return err
	case <-ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		if t.place != nil {
			q.remove(t)
		}
		return ctx.Err()
	}
}

func (q *Queue) remove(t *turn) {
	q.byArrival.Remove(t.place)
	heap.Remove(&q.byAge, t.index)
	t.place = nil
}

// accepted counts a new connection. If that ends the round's batch, it returns a channel that is closed at the next.
func (q *Queue) accepted(cost time.Duration) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.spend(&q.acceptCredit, cost); q.acceptCredit > 0 {
		return nil
	}
	return q.nextRound
}

// An ageHeap has the oldest connection's earliest request on top.
type ageHeap []*turn

func (h ageHeap) Len() int { return len(h) }

func (h ageHeap) Less(i, j int) bool {
	return h[i].connection < h[j].connection || h[i].connection == h[j].connection && h[i].since.Before(h[j].since)
}

func (h ageHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *ageHeap) Push(t any) {
	t.(*turn).index = len(*h)
	*h = append(*h, t.(*turn))
}

func (h *ageHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}
