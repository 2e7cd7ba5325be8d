// Package connlimit bounds what strangers can take of a port, without letting them keep others out.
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

// A Room has a fixed number of seats. A newcomer always gets one: when all are taken, the origin with
// the most loses its oldest. Refusing newcomers instead would let whoever sat down first lock the door.
type Room struct {
	seats   int
	evicted prometheus.Counter

	mu       sync.Mutex
	taken    int
	arrivals uint64
	origins  map[string]*party
	largest  parties
}

// NewRoom returns an empty room. The name labels its metric.
func NewRoom(name string, seats int) *Room {
	return &Room{seats: seats, evicted: turnedAway.WithLabelValues(name), origins: map[string]*party{}}
}

// A Seat is held until it is left or lost.
type Seat struct {
	room  *Room
	party *party
	place *list.Element // nil once the seat is free
	evict func()
}

// Enter takes a seat. If that is lost to a newcomer, evict is called, and must not block.
func (r *Room) Enter(origin string, evict func()) *Seat {
	seat, loser := r.enter(origin, evict)
	if loser != nil {
		r.evicted.Inc()
		loser.evict()
	}
	return seat
}

func (r *Room) enter(origin string, evict func()) (seat, loser *Seat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken == r.seats {
		loser = r.largest[0].seats.Front().Value.(*Seat)
		loser.free()
	}
	p := r.origins[origin]
	if p == nil {
		r.arrivals++
		p = &party{origin: origin, since: r.arrivals}
		r.origins[origin] = p
		heap.Push(&r.largest, p)
	}
	seat = &Seat{room: r, party: p, evict: evict}
	seat.place = p.seats.PushBack(seat)
	r.taken++
	heap.Fix(&r.largest, p.index)
	return seat, loser
}

// renew makes the seat its origin's newest.
func (s *Seat) renew() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.place != nil {
		s.party.seats.MoveToBack(s.place)
	}
}

// Leave frees the seat, if it is still held.
func (s *Seat) Leave() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.place != nil {
		s.free()
	}
}

func (s *Seat) free() {
	r, p := s.room, s.party
	p.seats.Remove(s.place)
	s.place = nil
	r.taken--
	if p.seats.Len() > 0 {
		heap.Fix(&r.largest, p.index)
	} else {
		heap.Remove(&r.largest, p.index)
		delete(r.origins, p.origin)
	}
}

// A party is one origin's seats, oldest first.
type party struct {
	origin string
	seats  list.List
	index  int
	// since orders parties of one size, so that the newest is not always the one to go.
	since uint64
}

// parties is a heap with the largest on top.
type parties []*party

func (h parties) Len() int { return len(h) }

func (h parties) Less(i, j int) bool {
	a, b := h[i].seats.Len(), h[j].seats.Len()
	return a > b || a == b && h[i].since < h[j].since
}

func (h parties) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *parties) Push(p any) {
	p.(*party).index = len(*h)
	*h = append(*h, p.(*party))
}

func (h *parties) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}
