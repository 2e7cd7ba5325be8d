// Package connlimit bounds what unauthenticated peers can take of a port, without letting them keep others out.
package connlimit

import (
	"container/heap"
	"container/list"
	"net"
	"net/netip"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var turnedAway = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_turned_away_total", Help: "Connections and requests that were closed or refused at a limit.",
}, []string{"limit"})

// Origin names where a connection comes from: an IPv4 address, or the /64 that one IPv6 user gets whole.
func Origin(remote net.Addr) string {
	address, _ := netip.ParseAddrPort(remote.String())
	ip := address.Addr().Unmap()
	if ip.Is6() {
		block, _ := ip.Prefix(64)
		return block.String()
	}
	return ip.String()
}

// A Limiter has a fixed number of slots. A newcomer always gets one: when all are taken, the origin with
// the most loses its oldest. Refusing newcomers instead would let whoever came first keep everyone else out.
// Slots that are trusted are spared, as long as they are no more than half.
type Limiter struct {
	slots    int
	evicted  prometheus.Counter
	steering steering

	mu                       sync.Mutex
	arrivals                 uint64
	unauthenticated, trusted pool
	// vouched has the last origins that were trusted, in two generations, the newer first.
	vouched [2]map[string]bool
}

// A pool is the slots of one kind that are taken.
type pool struct {
	taken   int
	origins map[string]*originSlots
	largest originHeap
}

// New returns a limiter with all slots free. The name labels its metric.
func New(name string, slots int) *Limiter {
	return &Limiter{
		slots: slots, evicted: turnedAway.WithLabelValues(name),
		unauthenticated: pool{origins: map[string]*originSlots{}}, trusted: pool{origins: map[string]*originSlots{}},
	}
}

// A Slot is held until it is released or lost.
type Slot struct {
	limiter *Limiter
	pool    *pool
	owner   *originSlots
	place   *list.Element // nil once the slot is free
	evict   func()
	weight  int
}

// Acquire takes a slot. If that is lost to a newcomer, evict is called, and must not block.
func (r *Limiter) Acquire(origin string, evict func()) *Slot {
	slot := &Slot{limiter: r, evict: evict, weight: 1}
	r.mu.Lock()
	losers := r.makeRoom(1)
	slot.take(&r.unauthenticated, origin)
	r.mu.Unlock()
	r.evict(losers)
	return slot
}

// weigh makes the slot count as that many, if it counts as fewer. It may be the one that is lost for that.
func (s *Slot) weigh(weight int) {
	r := s.limiter
	r.mu.Lock()
	if s.place != nil && weight > s.weight {
		s.count(weight - s.weight)
		s.weight = weight
	}
	losers := r.makeRoom(0)
	r.mu.Unlock()
	r.evict(losers)
}

// makeRoom frees slots until that many more fit. The caller holds r.mu.
func (r *Limiter) makeRoom(more int) (losers []*Slot) {
	for r.unauthenticated.taken+r.trusted.taken+more > r.slots {
		from := &r.unauthenticated
		if r.trusted.taken > from.taken {
			from = &r.trusted
		}
		loser := from.largest[0].slots.Front().Value.(*Slot)
		loser.free()
		losers = append(losers, loser)
	}
	return losers
}

func (r *Limiter) evict(losers []*Slot) {
	for _, loser := range losers {
		r.evicted.Inc()
		loser.evict()
	}
}

// count adds to what the slot's origin has taken.
func (s *Slot) count(weight int) {
	s.pool.taken += weight
	s.owner.taken += weight
	heap.Fix(&s.pool.largest, s.owner.index)
}

func (s *Slot) take(from *pool, origin string) {
	p := from.origins[origin]
	if p == nil {
		s.limiter.arrivals++
		p = &originSlots{origin: origin, since: s.limiter.arrivals}
		from.origins[origin] = p
		heap.Push(&from.largest, p)
	}
	s.pool, s.owner, s.place = from, p, p.slots.PushBack(s)
	s.count(s.weight)
}

// Trust counts the slot under a name that its holder has proved, in place of its origin.
func (s *Slot) Trust(name string) {
	r := s.limiter
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.place != nil && s.pool != &r.trusted {
		s.free()
		s.take(&r.trusted, name)
	}
}

func (r *Limiter) vouch(origin string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.vouched[0] == nil || len(r.vouched[0]) >= r.slots {
		r.vouched = [2]map[string]bool{{}, r.vouched[0]}
	}
	r.vouched[0][origin] = true
}

// Vouches reports whether a request from this origin has been given to Trust. At least as many are remembered as there are slots.
func (r *Limiter) Vouches(origin string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.vouched[0][origin] || r.vouched[1][origin]
}

// renew makes the slot its origin's newest.
func (s *Slot) renew() {
	s.limiter.mu.Lock()
	defer s.limiter.mu.Unlock()
	if s.place != nil {
		s.owner.slots.MoveToBack(s.place)
	}
}

// Release frees the slot, if it is still held.
func (s *Slot) Release() {
	s.limiter.mu.Lock()
	defer s.limiter.mu.Unlock()
	if s.place != nil {
		s.free()
	}
}

func (s *Slot) free() {
	r, p := s.pool, s.owner
	p.slots.Remove(s.place)
	s.place = nil
	if s.count(-s.weight); p.taken == 0 {
		heap.Remove(&r.largest, p.index)
		delete(r.origins, p.origin)
	}
}

// An originSlots is one origin's slots, oldest first.
type originSlots struct {
	origin       string
	slots        list.List
	taken, index int
	// since orders origins of one size, so that the newest is not always the one to go.
	since uint64
}

// originHeap is a heap with the largest on top.
type originHeap []*originSlots

func (h originHeap) Len() int { return len(h) }

func (h originHeap) Less(i, j int) bool {
	a, b := h[i].taken, h[j].taken
	return a > b || a == b && h[i].since < h[j].since
}

func (h originHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *originHeap) Push(p any) {
	p.(*originSlots).index = len(*h)
	*h = append(*h, p.(*originSlots))
}

func (h *originHeap) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}
