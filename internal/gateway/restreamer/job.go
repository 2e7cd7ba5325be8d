package restreamer

import (
	"cmp"
	"context"
	"errors"
	"math"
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
	errLapsed  = errors.New("the lease has run out, and another gateway may have it")
)

// A job is this gateway's part in one restream: it asks for the lease, then holds it while a sender runs, and then releases it.
type job struct {
	jobName
	creation playview.Creation
	url      string
	holder   uint64

	mu    sync.Mutex
	phase phase
	// listed is when this gateway last listed a segment of the channel.
	listed time.Time
	// first is where to begin, if no earlier holder says. It was the place to begin at firstAt.
	first   proof.Position
	firstAt time.Time
	// leaseUntil is counted from when the lease was asked for.
	leaseUntil time.Time
	cancel     context.CancelCauseFunc
	// status is zero unless it has had the lease, and no other gateway is known to have had it since.
	status status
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
	if j.listed = time.Now(); j.phase == asking && !j.knowsFirst() {
		j.first, j.firstAt = position, j.listed
	}
}

func (j *job) knowsFirst() bool { return time.Since(j.firstAt) < askFor }

// lease returns what to tell the leader, which may be nothing. over says that the job has no more to do.
func (j *job) lease(gateway string) (_ *pb.RestreamLease, over bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	lease := &pb.RestreamLease{Channel: j.channel, Id: j.id, Holder: j.holder, Gateway: gateway}
	switch j.phase {
	case abandoned:
		return nil, true
	case asking: // One that has lost its lease asks until it knows who is to report the restream's end.
		if j.status == (status{}) && time.Since(j.listed) > askFor {
			return nil, true
		}
	case sending, releasing:
		lease.Released, lease.Next, lease.State, lease.Cause = j.phase == releasing, j.next, string(j.status.state), string(j.status.cause)
	}
	return lease, lease.Released
}

// takeAnswer returns a context if a sender is to begin, and its first position. A position past the playlist's end stands for that end.
func (j *job) takeAnswer(ctx context.Context, answer *pb.RestreamLease, asked time.Time) (_ context.Context, first proof.Position) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if answer.Holder != j.holder {
		if j.phase == sending {
			j.cancel(errMoved)
		} else if j.phase == asking && answer.Holder != 0 {
			if j.status = (status{}); answer.Next != nil { // The leader may be lost with the holder.
				j.first, j.firstAt = proof.Position(*answer.Next), asked
			}
		}
		return nil, 0
	}
	if j.leaseUntil = asked.Add(playlist.RestreamLease); j.phase != asking {
		return nil, 0
	}
	switch {
	case answer.Next != nil:
		first = proof.Position(*answer.Next)
	case j.knowsFirst():
		first = j.first
	default:
		first = math.MaxUint64
	}
	j.status = cmp.Or(status{restream.State(answer.State), restream.Cause(answer.Cause)}, j.status, status{state: restream.Idle})
	j.phase, j.next = sending, answer.Next
	ctx, j.cancel = context.WithCancelCause(ctx)
	return ctx, first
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

// senderReturned is told why the sender was stopped, if it was.
func (j *job) senderReturned(cause error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.cancel(nil)
	switch j.phase = releasing; {
	case errors.Is(cause, errRemoved):
		j.next = nil
	case errors.Is(cause, errLapsed):
		if j.phase = asking; j.next != nil {
			j.first, j.firstAt = proof.Position(*j.next), j.leaseUntil
		}
	}
}

// leaseLeft is negative once the lease has run out.
func (j *job) leaseLeft() (left time.Duration, sends bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return time.Until(j.leaseUntil), j.phase == sending
}

func (j *job) hasLease() bool {
	left, _ := j.leaseLeft()
	return left > 0
}

func (j *job) setNext(next *uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.next = next
}

// setStatus reports whether that is news, which only the holder of the lease may give.
// A restream is connecting only until it has first gone live or failed.
func (j *job) setStatus(s status) (changed bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	last := j.status
	if time.Now().After(j.leaseUntil) || s.state == restream.Connecting && last.state != restream.Idle {
		return false
	}
	j.status = s
	return s != last && s.state != restream.Connecting && (last.state != restream.Connecting || s.state != restream.Idle)
}

func (j *job) isLive() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.status.state == restream.Live
}
