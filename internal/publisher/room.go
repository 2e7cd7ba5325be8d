package publisher

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

const (
	// askAgainAfter is how long a refusal for want of room stands without asking.
	askAgainAfter = 1500 * time.Millisecond
	// homeAfter is more segments than are resent after a pause.
	homeAfter = 5
	// A gateway that has no room is sent nothing for fullFor, however slow the channel's own is. Resending would add to a shortage of bandwidth.
	fullFor = 4 * time.Second
)

// An overload is the network's last refusal for want of room.
type overload struct {
	err   error
	until time.Time
}

// callIfRoom sends a segment. After a refusal for want of room it sends no media until a gateway
// says that it has some, since what the network is short of may be bandwidth.
func (s *Sender) callIfRoom(ctx context.Context, req *request) (got reply, err error) {
	if last := s.overload.Load(); last != nil {
		if time.Now().Before(last.until) {
			return reply{}, last.err
		}
		// Any other failure is left for the segment's own request to find.
		asking, cancel := context.WithTimeout(ctx, push.Quiet)
		_, err = s.call(asking, &request{path: push.PathRoom, authorization: req.authorization})
		if cancel(); errors.Is(err, context.DeadlineExceeded) {
			err = last.err
		}
	}
	if !errors.Is(err, ingest.ErrOverloaded) {
		s.overload.Store(nil)
		got, err = s.call(ctx, req)
	}
	if errors.Is(err, ingest.ErrOverloaded) {
		s.overload.Store(&overload{err, time.Now().Add(askAgainAfter)})
	}
	return got, err
}

// askAnother follows a refusal for want of room to one more gateway, and reports whether it did. Asking them all would add to an overload.
func (r *race) askAnother(ctx context.Context, refuser int, refusal error) bool {
	referral, referred := errors.AsType[*ingest.Referral](refusal)
	next := r.referredTo(refusal)
	switch home := r.refusedBy(refuser); {
	case home >= 0 && r.lanes[home].cancel != nil:
		return false
	case home >= 0 && r.age() < deadlines.Gap:
		next = home // It still has room set aside for the channel.
	case r.askedAnother || len(r.lanes) == 1 || referred && referral.URL == "":
		return false
	default:
		r.askedAnother = true
	}
	if r.failure = refusal; next >= 0 && r.lanes[next].cancel == nil && r.age() < deadlines.Gap {
		r.launch(ctx, next)
	} else if r.running == 0 || r.lanes[r.latest].cancel == nil {
		r.launchNext(ctx)
	}
	return true
}

// askHomeToPay takes a segment that another gateway cannot pay for back to the channel's home, once, and reports whether it did.
// A nearly dry account's last money is in that one's books.
func (r *race) askHomeToPay(ctx context.Context, refuser int) bool {
	r.mu.Lock()
	home := r.home
	r.mu.Unlock()
	if r.askedHome || r.request.segment == nil || !home.known || home.gateway == refuser || r.age() >= deadlines.Gap {
		return false
	}
	if r.askedHome = true; r.lanes[home.gateway].cancel == nil {
		r.launch(ctx, home.gateway)
	} else {
		r.wait(r.quiet)
	}
	return true
}

// referredTo returns the gateway that a refusal names, or -1. The stream key goes to no address that the broadcaster did not give.
func (s *Sender) referredTo(refusal error) int {
	referral, referred := errors.AsType[*ingest.Referral](refusal)
	for i := 0; referred && i < len(s.gateways); i++ {
		if s.gateways[i].publicURL == referral.URL {
			return i
		}
	}
	return -1
}

// A home is the gateway that has room set aside for the channel: the one that started its broadcast, or has since taken several segments in a row.
type home struct {
	known              bool
	gateway, last, run int
}

// answeredBy notes which gateway has taken a start or a segment.
func (s *Sender) answeredBy(gateway int, path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &s.home
	s.gateways[gateway].fullUntil = time.Time{}
	if gateway != h.last {
		h.last, h.run = gateway, 0
	}
	if h.run++; h.run >= homeAfter || path == push.PathStart || !h.known {
		h.known, h.gateway = true, gateway
	}
}

// refusedBy notes that a gateway has no room. It returns the channel's home, or -1 if it has none now.
func (s *Sender) refusedBy(gateway int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.home.known = s.home.known && s.home.gateway != gateway; !s.home.known {
		return -1
	}
	s.gateways[gateway].fullUntil = time.Now().Add(fullFor)
	if s.current == gateway {
		s.current = s.home.gateway
	}
	return s.home.gateway
}

// move takes a gateway's advice to leave it. If the one that it names was not given, the next is tried. A refusal there leads back home.
func (s *Sender) move(from int, url string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	to := slices.IndexFunc(s.gateways, func(g gateway) bool { return g.publicURL == url })
	if to < 0 {
		to = (from + 1) % len(s.gateways)
	}
	if s.current == from && !s.isFull(to) {
		s.current, s.home.known, s.home.gateway = to, true, from
	}
}

// forgetHome is for a gateway that cannot be reached. It has no room set aside, so the others' refusals stand.
func (s *Sender) forgetHome(gateway int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.home.known = s.home.known && s.home.gateway != gateway
}

// isFull reports whether a gateway has lately refused a channel that has its home elsewhere. The caller holds s.mu.
func (s *Sender) isFull(gateway int) bool {
	return s.home.known && time.Now().Before(s.gateways[gateway].fullUntil)
}

// worthTrying reports whether a request may go to a gateway.
func (s *Sender) worthTrying(gateway int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.isFull(gateway)
}
