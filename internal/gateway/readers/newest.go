package readers

import (
	"crypto"
	"crypto/rsa"
	"math"
	"net"
	"sync"
	"time"
)

// A handshake counts this many times while those who have had theirs are about to hang up, which would waste it.
const dearer = 4

// SecureListener is Listener for connections that will speak TLS, which hides their channel until the handshake is paid for.
// In a queue that is seconds long, each handshake would be for a viewer who has given up, and none would ever get in.
// So the newest goes first, and of more than most that wait, the oldest is closed.
func (q *Queue) SecureListener(l net.Listener, key crypto.PrivateKey, most int) net.Listener {
	s := &stack{Listener: l, queue: q, cost: connectionCost + handshakeCost, most: most}
	if key, ok := key.(*rsa.PrivateKey); ok {
		s.cost += time.Duration(float64(rsaCost) * math.Pow(float64(key.N.BitLen())/2048, 3))
	}
	s.changed.L = &s.mu
	go s.fill()
	return s
}

type stack struct {
	net.Listener
	queue *Queue
	cost  time.Duration
	most  int

	mu      sync.Mutex
	changed sync.Cond
	waiting []net.Conn
	err     error
}

// fill ends at the listener's first error.
func (s *stack) fill() {
	for open := true; open; {
		conn, err := s.Listener.Accept()
		s.mu.Lock()
		if s.err, open = err, err == nil; open {
			s.waiting = append(s.waiting, conn)
		} else {
			s.most = 0
		}
		for ; len(s.waiting) > s.most; s.waiting = s.waiting[1:] {
			shed.Inc()
			_ = s.waiting[0].Close()
		}
		s.mu.Unlock()
		s.changed.Signal()
	}
}

func (s *stack) Accept() (net.Conn, error) {
	if s.queue.overdue() {
		s.queue.accept(dearer * s.cost)
	} else {
		s.queue.accept(s.cost)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) == 0 {
		if s.err != nil {
			return nil, s.err
		}
		s.changed.Wait()
	}
	newest := s.waiting[len(s.waiting)-1]
	s.waiting = s.waiting[:len(s.waiting)-1]
	return newest, nil
}
