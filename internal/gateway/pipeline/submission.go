package pipeline

import (
	"context"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// submitTimeout is well past a segment's length, and the 6 s after which it can only be a gap.
	submitTimeout = deadlines.Forget
	// checkEvery is how often whoever waits for a segment looks for an outage.
	checkEvery = 200 * time.Millisecond
)

var errSuperseded = fmt.Errorf("%w: the segment was sent again before its end had come", ingest.ErrUnavailable)

// A submission is the one pass of a source through this gateway. It outlives its callers, and once its trailer
// has come it lasts until the position is decided or overdue. So a repeat either joins it, or
// learns the decision from the playlist group, and nothing is bought twice.
type submission struct {
	*arrival
	// supersede ends the wait for the rest of the stream.
	supersede context.CancelCauseFunc
	// result and err are set before done is closed.
	done   chan struct{}
	result ingest.Result
	err    error
}

// A submissionKey is a segment's place, and who signs it.
type submissionKey struct {
	channel   string
	broadcast uint64
	position  proof.Position
	delegated bool
}

// Submit implements ingest.Pipeline.
func (p *Pipeline) Submit(ctx context.Context, in ingest.Segment) (ingest.Result, error) {
	key := submissionKey{in.Header.Channel, in.Header.Broadcast, in.Header.Position, in.Delegated}
	// Work that has been paid for is listed even if its sender has gone.
	life, cancel := context.WithTimeout(context.WithoutCancel(ctx), submitTimeout)
	arriving, supersede := context.WithCancelCause(life)
	s := &submission{arrival: newArrival(&in), supersede: supersede, done: make(chan struct{})}
	if found, repeat := p.submissions.LoadOrStore(key, s); repeat {
		cancel()
		s.release()
		first := found.(*submission)
		joins := p.joins(ctx, first, &in)
		if err := p.await(ctx, first, &in); err != nil {
			return ingest.Result{}, err
		} else if joins {
			return first.result, first.err
		}
		return p.Submit(ctx, in)
	}
	go func() {
		defer cancel()
		defer s.release()
		s.result, s.err = p.run(life, arriving, s.arrival)
		p.submissions.Delete(key)
		close(s.done)
	}()
	if err := p.await(ctx, s, &in); err != nil {
		return ingest.Result{}, err
	}
	return s.result, s.err
}

// joins reports whether a segment is the one that an earlier submission has. If that one's stream has
// yet to end, its sender has given up on it, and the new one goes on with it or else takes its place.
func (p *Pipeline) joins(ctx context.Context, first *submission, in *ingest.Segment) bool {
	genuine := p.genuine(in, in.Stream.Snapshot())
	if genuine && first.resume(*in) {
		in.Opened()
		return true
	}
	stream := first.request().Stream
	if stream == in.Stream {
		return true
	}
	if earlier := stream.Snapshot().Trailer; earlier != nil {
		whole, err := in.Await(ctx)
		return err == nil && !in.Pinned && whole.Source == earlier.Source
	}
	if genuine {
		first.supersede(errSuperseded)
	}
	return false
}

// await waits for a submission's end, or lets its caller go early if another gateway may do better.
func (p *Pipeline) await(ctx context.Context, s *submission, in *ingest.Segment) error {
	// No outage that began after the header can be known before the segment's end.
	check := time.NewTimer(checkEvery + max(milliseconds(in.Header.NominalMs)-milliseconds(in.Stream.Snapshot().Ms), 0))
	defer check.Stop()
	for ; ; check.Reset(checkEvery) {
		select {
		case <-s.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-check.C:
			if err := p.letGo(in); err != nil {
				return err
			}
		}
	}
}

// letGo says why a caller should wait no longer. One that is not pinned can try another gateway at no loss.
func (p *Pipeline) letGo(in *ingest.Segment) error {
	if in.Pinned {
		return p.Peers.Refusal(health.Admit, in.Header.Channel)
	}
	return p.Peers.Refusal(health.List, in.Header.Channel)
}

// Drain returns once no segment is in flight.
func (p *Pipeline) Drain(ctx context.Context) error {
	for busy := true; busy && pace.Sleep(ctx, 10*time.Millisecond); {
		busy = false
		p.submissions.Range(func(_, _ any) bool { busy = true; return false })
		busy = busy || p.openTasks.Load() > 0
	}
	return ctx.Err()
}
