package pushclient

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// This file asks whether the gateways have room, where sending media to find out would add to a shortage.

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

// ReserveBacklog is that of an ingest.Pipeline. It asks only the gateway that will get the segments.
func (s *Sender) ReserveBacklog(ctx context.Context, segments int) int {
	return s.reserveBacklog(ctx, segments, s.bearer)
}

// ReserveBacklogAs is ReserveBacklog for a forwarder. authorization is the value of that header.
func (s *Sender) ReserveBacklogAs(ctx context.Context, segments int, authorization string) int {
	return s.reserveBacklog(ctx, segments, []string{authorization})
}

func (s *Sender) reserveBacklog(ctx context.Context, segments int, authorization []string) int {
	req := &request{path: push.PathRoom, backlog: segments, authorization: authorization}
	got, _ := s.exchange(ctx, s.route.gateways[s.route.first()], req, func(sign) {}) // The segments will meet any failure themselves.
	return got.backlog
}
