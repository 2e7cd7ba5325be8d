package readers

import (
	"cmp"
	"container/list"
	"crypto"
	"crypto/rsa"
	"maps"
	"math"
	"net"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

const (
	// A handshake counts this many times while those who have had theirs are about to hang up, which would waste it.
	costFactor = 4
	// Each caller that gives up earns the newest this many handshakes, and all of them at most a few seconds' worth.
	hurryEach, mostHurry = 8, 2000
)

// SecureListener is Listener for connections that will speak TLS, which hides their channel until the handshake is paid for.
//
// They go in the order in which they came, for as long as callers wait for that. Once they give up, the oldest would have
// its handshake just as it leaves, and nobody would ever get in. So the newest go first then, beside those who prove patient.
// Every other handshake is for an address that has shown a stream key, or else for the one that has gone longest without.
// Of more than most that wait, the address that has the most loses its oldest.
func (q *Queue) SecureListener(l net.Listener, key crypto.PrivateKey, most int, sender func(origin string) bool, more ...net.Listener) net.Listener {
	s := &lobby{
		Listener: l, queue: q, cost: connectionCost + handshakeCost, sender: sender,
		slots: connlimit.New("https_waiting", most), remembered: most, served: map[string]uint64{},
	}
	if key, ok := key.(*rsa.PrivateKey); ok {
		s.cost += time.Duration(float64(rsaCost) * math.Pow(float64(key.N.BitLen())/2048, 3))
	}
	s.changed.L = &s.mu
	for _, from := range append(more, l) {
		go s.fill(from)
	}
	return s
}

// A lobby has the connections that wait for their handshakes.
type lobby struct {
	net.Listener
	queue  *Queue
	cost   time.Duration
	sender func(origin string) bool
	slots  *connlimit.Limiter

	mu      sync.Mutex
	changed sync.Cond
	waiting list.List // of *waiter, oldest first
	err     error
	// senders counts those that wait, and hurry the handshakes that are owed to the newest.
	senders, hurry int
	// served has the number of each address's last handshake, for at least as many handshakes as are remembered.
	served     map[string]uint64
	handshakes uint64
	remembered int
}

type waiter struct {
	net.Conn
	origin string
	sender bool
	since  time.Time
	slot   *connlimit.Slot
}

// fill ends at any listener's first error.
func (s *lobby) fill(from net.Listener) {
	for open := true; open; s.changed.Signal() {
		conn, err := from.Accept()
		s.mu.Lock()
		if s.err = cmp.Or(s.err, err); err == nil {
			s.add(conn)
		}
		for open = s.err == nil; !open && s.waiting.Len() > 0; {
			_ = s.take(s.waiting.Front()).Close()
		}
		s.mu.Unlock()
	}
}

func (s *lobby) add(conn net.Conn) {
	w := &waiter{Conn: conn, origin: connlimit.Origin(conn.RemoteAddr()), since: time.Now()}
	if w.sender = s.sender(w.origin); w.sender {
		s.senders++
	}
	place := s.waiting.PushBack(w)
	w.slot = s.slots.Acquire(w.origin, func() { s.lose(place) }) // Only this call evicts, so the lock is held.
}

func (s *lobby) take(place *list.Element) *waiter {
	w := s.waiting.Remove(place).(*waiter)
	if w.slot.Release(); w.sender {
		s.senders--
	}
	return w
}

// lose closes a connection whose turn came too late.
func (s *lobby) lose(place *list.Element) {
	shed.Inc()
	_ = s.take(place).Close()
	s.hurry = min(s.hurry+hurryEach, mostHurry)
}

func (s *lobby) Accept() (net.Conn, error) {
	if s.queue.overdue() {
		s.queue.accept(costFactor * s.cost)
	} else {
		s.queue.accept(s.cost)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		for s.waiting.Len() == 0 {
			if s.err != nil {
				return nil, s.err
			}
			s.hurry = 0
			s.changed.Wait()
		}
		if s.loseIfLeft(s.waiting.Front()) {
			continue
		}
		if next := s.next(); !s.loseIfLeft(next) {
			return s.serve(next), nil
		}
	}
}

func (s *lobby) loseIfLeft(place *list.Element) (left bool) {
	w := place.Value.(*waiter)
	if left = time.Since(w.since) > closedAfter && hasLeft(w.Conn); left {
		s.queue.impatient.note(w.origin)
		s.lose(place)
	}
	return left
}

func (s *lobby) next() *list.Element {
	first, step := s.waiting.Front(), (*list.Element).Next
	fair := s.handshakes%2 == 1
	if s.hurry > 0 && (fair || time.Since(first.Value.(*waiter).since) < patient) {
		first, step = s.waiting.Back(), (*list.Element).Prev
	}
	best := first
	for place, least, last := first, uint64(math.MaxUint64), ""; fair && place != nil && least > 0; place = step(place) {
		if w := place.Value.(*waiter); (w.sender || s.senders == 0) && w.origin != last {
			if last = w.origin; s.served[last] < least {
				best, least = place, s.served[last]
			}
		}
	}
	return best
}

func (s *lobby) serve(place *list.Element) net.Conn {
	w := s.take(place)
	s.handshakes, s.hurry = s.handshakes+1, max(s.hurry-1, 0)
	if s.served[w.origin] = s.handshakes; len(s.served) > 2*s.remembered {
		maps.DeleteFunc(s.served, func(_ string, last uint64) bool { return last+uint64(s.remembered) < s.handshakes })
	}
	return w.Conn
}
