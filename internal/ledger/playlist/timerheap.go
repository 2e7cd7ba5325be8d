package playlist

import (
	"container/heap"
	"math"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

const never = playview.Time(math.MaxUint64)

// A timerHeap holds the channels that wait for the clock, soonest first,
// so that a tick touches only what is due.
type timerHeap []*channel

func (a *timerHeap) schedule(ch *channel, version uint32) {
	ch.due = ch.nextDue(version)
	switch {
	case ch.place == 0 && ch.due != never:
		heap.Push(a, ch)
	case ch.place != 0 && ch.due == never:
		heap.Remove(a, ch.place-1)
	case ch.place != 0:
		heap.Fix(a, ch.place-1)
	}
}

func (a *timerHeap) Len() int { return len(*a) }

// Less breaks every tie. The heap's layout differs between replicas, and the order in which channels leave it must not.
func (a *timerHeap) Less(i, j int) bool {
	x, y := (*a)[i], (*a)[j]
	return x.due < y.due || x.due == y.due && x.name < y.name
}

func (a *timerHeap) Swap(i, j int) {
	h := *a
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (a *timerHeap) Push(x any) {
	ch := x.(*channel)
	*a = append(*a, ch)
	ch.place = len(*a)
}

func (a *timerHeap) Pop() any {
	last := len(*a) - 1
	ch := (*a)[last]
	*a, ch.place = (*a)[:last], 0
	return ch
}
