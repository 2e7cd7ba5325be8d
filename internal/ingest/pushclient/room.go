package pushclient

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// This file asks whether the gateways have room, where sending media to find out would add to a shortage.

// askAgainAfter is how long a refusal for want of room stands without asking.
const askAgainAfter = 1500 * time.Millisecond

// An overload is the network's last refusal for want of room.
type overload struct {
	err   error
	until time.Time
	// reported is the value of push.HeaderOverdue that a gateway has had.
	reported proof.Position
}

// callIfRoom sends a segment. After a refusal for want of room it sends no media until a gateway says that it has some, since what the network
// is short of may be bandwidth. But it tries once whenever an earlier position becomes overdue, since only a signed segment can say so.
func (s *Sender) callIfRoom(ctx context.Context, req *request) (got reply, err error) {
	out := req.segment
	overdue := s.unanswered.Overdue(&out.name)
	last := s.overload.Load()
	switch {
	case last == nil:
	case overdue > last.reported:
		// The refusal stands meanwhile. A starved gateway answers after seconds, and the segments behind this one would each go to all gateways.
		last = &overload{last.err, last.until, overdue}
		s.overload.Store(last)
	default:
		if err := s.askForRoom(ctx, last, req.authorization); err != nil {
			if end := out.stream.Snapshot().Trailer; end != nil {
				s.unanswered.Sent(&out.name, end.Ingested) // A later segment may have left, so that its position is not used again.
			}
			return reply{}, err
		}
		s.overload.Store(nil)
	}
	if got, err = s.call(ctx, req); errors.Is(err, ingest.ErrOverloaded) {
		s.overload.Store(&overload{err, time.Now().Add(askAgainAfter), overdue})
	} else {
		s.overload.CompareAndSwap(last, nil)
	}
	return got, err
}

// askForRoom returns the refusal that stands, or nil. Any other failure is left for the segment's own request to find.
func (s *Sender) askForRoom(ctx context.Context, last *overload, authorization []string) error {
	if time.Now().Before(last.until) {
		return last.err
	}
	ctx, cancel := context.WithTimeout(ctx, push.Quiet)
	defer cancel()
	_, err := s.call(ctx, &request{path: push.PathRoom, authorization: authorization})
	if errors.Is(err, context.DeadlineExceeded) {
		err = last.err
	}
	if !errors.Is(err, ingest.ErrOverloaded) {
		return nil
	}
	s.overload.Store(&overload{err, time.Now().Add(askAgainAfter), last.reported})
	return err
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
