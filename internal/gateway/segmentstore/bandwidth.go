package segmentstore

import (
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/transport"
)

// Most of what crosses a gateway's link can cross another's instead: the copies that others leave with it, and their fetches.
// So a gateway whose link is short of room asks to be spared those. It still takes what no other gateway can.

const (
	// sparedFor is how long a call of AskToBeSpared holds.
	sparedFor = 5 * time.Second
	// What a full link dropped has been sent again after fullLinkLingers.
	fullLinkLingers = time.Second
)

// An ownLink has when this gateway's own link was last full.
type ownLink struct{ fullAt atomic.Pointer[time.Time] }

func (o *ownLink) full() bool {
	at := o.fullAt.Load()
	return at != nil && time.Since(*at) < fullLinkLingers
}

// OwnLinkFull says that this gateway's own link is full just now, so that its peers are not taken for silent. Call it for as long as that lasts.
func (s *Store) OwnLinkFull() { s.ownLink.fullAt.Store(new(time.Now())) }

// OwnLinkIsFull reports whether OwnLinkFull has said so within the last second.
func (s *Store) OwnLinkIsFull() bool { return s.ownLink.full() }

// AskToBeSpared has the other gateways leave their copies elsewhere, and fetch from the other holder, for five seconds.
func (s *Store) AskToBeSpared() {
	for _, l := range s.links() {
		l.send(request{kind: kindLinkFull}, nil)
	}
}

func (s *Store) spare(gateway string) {
	for _, l := range s.links() {
		if l.name == gateway {
			l.mu.Lock()
			l.sparedUntil = time.Now().Add(sparedFor)
			l.mu.Unlock()
		}
	}
}

func (l *link) hasBandwidth() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Now().After(l.sparedUntil)
}

// OthersHaveBandwidth reports whether there are other gateways, and most of them have not asked to be spared.
func (s *Store) OthersHaveBandwidth() bool {
	links, have := s.links(), 0
	for _, l := range links {
		if l.hasBandwidth() {
			have++
		}
	}
	return 2*have > len(links)
}

// Conns returns a sample of the connections with other gateways: those to its neighbours, and as many that others have dialled and are using.
func (s *Store) Conns() (conns []*transport.Conn) {
	for _, l := range s.neighbours().all {
		conns = append(conns, l.conn)
	}
	return append(conns, s.neighbours().callers...)
}
