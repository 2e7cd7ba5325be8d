package restreamer

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/restream"
	"github.com/tombola-live/tombola/proof"
)

// The causes for which a job is stopped.
var (
	errRemoved = errors.New("the restream is removed, or its channel is suspended")
	errMoved   = errors.New("another gateway sends the restream")
)

// A job is this gateway's part in one restream: it asks for the lease, then holds it while a sender runs, and then releases it.
type job struct {
	jobName
	creation playview.Creation
	url      string
	holder   uint64

	mu    sync.Mutex
	phase phase
	// listed is when this gateway last listed a segment of the channel. first is where to begin, if no earlier holder says.
	listed time.Time
	first  proof.Position
	// leaseUntil is counted from when the lease was asked for.
	leaseUntil time.Time
	cancel     context.CancelCauseFunc
	status     status
	// next is nil unless a next holder should go on from there.
	next *uint64
}

type phase int

const (
	asking phase = iota
	sending
	releasing
	abandoned
)

type status struct {
	state restream.State
	cause restream.Cause
}

func (j *job) noteListing(position proof.Position) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.listed = time.Now(); j.phase == asking && position > j.first+maxBehindSegments {
		j.first = position
	}
}

// lease returns what to tell the leader, which may be nothing. over says that the job has no more to do.
func (j *job) lease(gateway string) (_ *pb.RestreamLease, over bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.phase == abandoned || j.phase == asking && time.Since(j.listed) > askFor {
		return nil, true
	}
	return &pb.RestreamLease{
		Channel: j.channel, Id: j.id, Holder: j.holder, Gateway: gateway, Released: j.phase == releasing,
		Next: j.next, State: string(j.status.state), Cause: string(j.status.cause),
	}, j.phase == releasing
}

// takeAnswer reports whether a sender is to begin, with that context.
func (j *job) takeAnswer(ctx context.Context, answer *pb.RestreamLease, asked time.Time) (_ context.Context, begins bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if answer.Holder != j.holder {
		if j.phase == sending {
			j.cancel(errMoved)
		}
		return ctx, false
	}
	if j.leaseUntil = asked.Add(playlist.RestreamLease); j.phase != asking {
		return ctx, false
	}
	if answer.Next != nil {
		j.first = proof.Position(*answer.Next)
	}
	if j.status = (status{restream.State(answer.State), restream.Cause(answer.Cause)}); j.status.state == "" {
		j.status.state = restream.Idle
	}
	j.phase, j.next = sending, answer.Next
	ctx, j.cancel = context.WithCancelCause(ctx)
	return ctx, true
}

func (j *job) stop(cause error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch j.phase {
	case asking:
		j.phase = abandoned
	case sending:
		j.cancel(cause)
	default:
	}
}

// release comes once its sender has returned.
func (j *job) release() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.cancel(nil)
	j.phase = releasing
}

func (j *job) hasLease() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return time.Now().Before(j.leaseUntil)
}

func (j *job) setNext(next *uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.next = next
}

// setStatus reports whether that is news. A restream is connecting only until it has first gone live or failed.
func (j *job) setStatus(s status) (changed bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	last := j.status
	if s.state == restream.Connecting && last.state != restream.Idle {
		return false
	}
	j.status = s
	return s != last && s.state != restream.Connecting && (last.state != restream.Connecting || s.state != restream.Idle)
}
