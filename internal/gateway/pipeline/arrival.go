package pipeline

import (
	"bytes"
	"errors"
	"sync"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
)

// An arrival is the request that now brings a submission's segment. While workers follow the segment, a publisher's
// repeat takes that request's place, and they are sent only the rest. So a broken connection buys nothing again.
type arrival struct {
	// resumed wakes the follower.
	resumed chan struct{}

	mu        sync.Mutex
	in        *ingest.Segment
	following bool
}

// newArrival shares the request's memory until release.
func newArrival(in *ingest.Segment) *arrival {
	in.Memory.Share()
	return &arrival{in: in, resumed: make(chan struct{}, 1)}
}

func (a *arrival) release() { a.request().Memory.Release() }

func (a *arrival) request() *ingest.Segment {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.in
}

func (a *arrival) setFollowing(following bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.following = following
}

// resume reports whether a repeat, which must be its broadcaster's, has taken over.
func (a *arrival) resume(repeat ingest.Segment) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	same := repeat.Header == a.in.Header
	if whole := repeat.Stream.Snapshot().Trailer; whole != nil {
		same = whole.Source.Follows(&a.in.Header)
	}
	if !same || !a.following || repeat.Pinned || a.in.Stream.Snapshot().Trailer != nil {
		return false
	}
	repeat.Memory.Share()
	repeat.Memory.PaidFor()
	a.in.Memory.Release()
	repeat.Header, a.in = a.in.Header, &repeat
	select {
	case a.resumed <- struct{}{}:
	default:
	}
	return true
}

// broke reports whether a stream has failed in a way that its sender may make good by sending it again.
func broke(in *ingest.Segment, now segment.Snapshot) bool {
	return !in.Pinned && errors.Is(now.Err, ingest.ErrUnavailable)
}

// catchUp compares a repeat with what the workers have had. It fails once the repeat cannot go on from that.
func catchUp(repeat segment.Snapshot, had segment.Prefix) (level bool, _ error) {
	enough := len(repeat.Data) >= len(had.Data) && repeat.Frames >= had.Frames
	switch {
	case repeat.Trailer == nil && (!enough || repeat.Ms < had.Ms):
		return false, nil
	case !enough || !bytes.HasPrefix(repeat.Data, had.Data):
		return false, errWantsWhole
	}
	return true, nil
}
