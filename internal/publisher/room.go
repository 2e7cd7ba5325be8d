package publisher

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// askAgainAfter is how long a refusal for want of room stands without asking.
const askAgainAfter = 1500 * time.Millisecond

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
		_, err = s.call(asking, &request{path: push.PathRoom})
		if cancel(); errors.Is(err, context.DeadlineExceeded) {
			err = last.err
		}
	}
	if !errors.Is(err, ingest.ErrOverloaded) {
		s.overload.Store(nil)
		got, err = s.call(ctx, req)
	}
	// A gateway that refers nobody has only just filled up, or refuses this one segment.
	if errors.As(err, new(*ingest.Referral)) {
		s.overload.Store(&overload{err, time.Now().Add(askAgainAfter)})
	}
	return got, err
}

// askAnother follows a refusal for want of room to one more gateway, and reports whether it did. Asking them all would add to an overload.
func (r *race) askAnother(ctx context.Context, refusal error) bool {
	referral, referred := errors.AsType[*ingest.Referral](refusal)
	if r.askedAnother || len(r.lanes) == 1 || referred && referral.URL == "" {
		return false
	}
	r.askedAnother, r.failure = true, refusal
	// The stream key goes to no address that the broadcaster did not give.
	named := slices.IndexFunc(r.gateways, func(g gateway) bool { return referred && g.base == referral.URL })
	if named >= 0 && r.lanes[named].cancel == nil && r.age() < resendFor {
		r.launch(ctx, named)
	} else if r.running == 0 || r.lanes[r.latest].cancel == nil {
		r.launchNext(ctx)
	}
	return true
}
