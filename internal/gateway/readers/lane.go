package readers

import (
	"container/heap"
	"container/list"
	"time"
)

// A lane has one channel's answers that wait. Half of its CPU goes to the oldest connections, so that those who were
// watching go on undisturbed. Half goes in order of arrival, so that everybody gets an answer, and no old connection can take all.
type lane struct {
	channel   string
	place     *list.Element
	byArrival list.List
	byAge     ageHeap
	// ageLead is how much more has gone to the oldest connections than to the earliest requests.
	ageLead time.Duration
}

// A turn is an answer that waits.
type turn struct {
	connection uint64
	cost       time.Duration
	since      time.Time
	given      chan error

	lane  *lane // nil once it has left
	place *list.Element
	index int
}

func (l *lane) add(t *turn) {
	t.lane, t.place = l, l.byArrival.PushBack(t)
	heap.Push(&l.byAge, t)
}

func (l *lane) remove(t *turn) {
	l.byArrival.Remove(t.place)
	heap.Remove(&l.byAge, t.index)
	t.lane = nil
}

// next chooses the turn to give, and says whether it is only for a refusal.
func (l *lane) next(now time.Time) (t *turn, refusal error) {
	if l.ageLead <= 0 {
		l.ageLead += l.byAge[0].cost
		return l.byAge[0], nil
	}
	if t = l.byArrival.Front().Value.(*turn); t.cost > largeCost && now.Sub(t.since) > holdFor {
		t.cost, refusal = requestCost, errBusy
	}
	l.ageLead -= t.cost
	return t, refusal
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
