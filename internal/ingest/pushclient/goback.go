package pushclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/push"
)

// This file brings a publisher back to its first gateway. Otherwise a gateway that has recovered stays empty, and the others stay full.

// A publisher asks after goBackEvery away, and up to half as long again, so that those who left together do not return together.
const goBackEvery = 30 * time.Second

// A goBackTimer says when to ask. It is safe for concurrent use.
type goBackTimer struct {
	mu sync.Mutex
	// next is zero while the publisher is at its first gateway.
	next time.Time
}

func (t *goBackTimer) due(away bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch last, now := t.next, time.Now(); {
	case !away:
		t.next = time.Time{}
	case now.After(last):
		t.next = now.Add(goBackEvery + rand.N(goBackEvery/2))
		return !last.IsZero()
	}
	return false
}

// goBackIfWelcome is called after each segment. It moves later ones, if the first gateway is healthy and has room for them.
func (s *Sender) goBackIfWelcome() {
	from := s.route.first()
	if !s.goBack.due(from != 0) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), push.Quiet)
		defer cancel()
		if _, err := s.exchange(ctx, s.route.gateways[0], &request{path: push.PathWelcome, authorization: s.bearer}, func(sign) {}); err == nil {
			s.route.move(from, 0)
		}
	}()
}
