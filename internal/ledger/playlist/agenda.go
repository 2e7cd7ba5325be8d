package playlist

import (
	"container/heap"
	"math"
)

const never = Time(math.MaxUint64)

// An agenda is a heap of the channels that wait for the clock, soonest first,
// so that a tick touches only what is due.
type agenda []*channel

func (a *agenda) schedule(ch *channel) {
	ch.due = ch.nextDue()
	switch {
	case ch.place == 0 && ch.due != never:
		heap.Push(a, ch)
	case ch.place != 0 && ch.due == never:
		heap.Remove(a, ch.place-1)
	case ch.place != 0:
		heap.Fix(a, ch.place-1)
	}
}

func (a *agenda) Len() int           { return len(*a) }
func (a *agenda) Less(i, j int) bool { return (*a)[i].due < (*a)[j].due }

func (a *agenda) Swap(i, j int) {
	h := *a
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (a *agenda) Push(x any) {
	ch := x.(*channel)
	*a = append(*a, ch)
	ch.place = len(*a)
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	ch := (*a)[last]
	*a, ch.place = (*a)[:last], 0
	return ch
}
