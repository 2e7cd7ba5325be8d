package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// submitTimeout is well past the 6 s after which a segment can only be a gap.
	submitTimeout = 10 * time.Second
	// checkEvery is how often whoever waits for a segment looks for an outage.
	checkEvery = 200 * time.Millisecond
	// listTimeout rides out an election, and leaves a publisher time to try another gateway.
	listTimeout = 2500 * time.Millisecond
)

var errStuck = fmt.Errorf("%w: it has not been able to lodge, copy and list the segment", ingest.ErrUnavailable)

// A submission is the one pass of a source through this gateway. It outlives its callers, and once it has
// bought anything it lasts until the position is decided or overdue. So a repeat either joins it, or
// learns the decision from the playlist group, and nothing is bought twice.
type submission struct {
	opened, done chan struct{}
	// transcoded is when the workers had finished.
	transcoded atomic.Pointer[time.Time]
	// These are set before done is closed.
	result ingest.Result
	err    error
}

// A submissionKey is a source as it was sent: signed by its publisher, or still to be signed here.
type submissionKey struct {
	source    proof.Source
	delegated bool
}

// A wholeSegment is one whose trailer has come.
type wholeSegment struct {
	ingest.Segment
	ingest.Whole
}

// Submit implements ingest.Pipeline.
func (g *gateway) Submit(ctx context.Context, arriving ingest.Segment) (ingest.Result, error) {
	if !arriving.Delegated && arriving.Opened != nil && arriving.Stream.Snapshot().Trailer == nil {
		arriving.Opened() // A publisher leaves a gateway that does not answer its header.
	}
	whole, err := arriving.Await(ctx)
	if err != nil {
		return ingest.Result{}, err
	}
	in := wholeSegment{arriving, whole}
	key, fresh := submissionKey{in.Source, in.Delegated}, &submission{opened: make(chan struct{}), done: make(chan struct{})}
	found, repeat := g.submissions.LoadOrStore(key, fresh)
	if !repeat {
		in.Memory.Share()
		go func() {
			defer in.Memory.Release()
			// Work that has been paid for is listed even if its sender has gone.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), submitTimeout)
			defer cancel()
			fresh.result, fresh.err = g.process(ctx, fresh, in)
			g.submissions.Delete(key)
			close(fresh.done)
		}()
	}
	return g.await(ctx, found.(*submission), &in)
}

// awaitSubmissions returns once no segment is in flight.
func (g *gateway) awaitSubmissions(ctx context.Context) error {
	for {
		busy := false
		g.submissions.Range(func(_, _ any) bool { busy = true; return false })
		if !busy {
			return nil
		}
		if !pace.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
}

// await returns a submission's end, or lets its caller go early if another gateway may do better.
func (g *gateway) await(ctx context.Context, s *submission, in *wholeSegment) (ingest.Result, error) {
	check := time.NewTicker(checkEvery)
	defer check.Stop()
	for opened := s.opened; ; {
		var err error
		select {
		case <-opened:
			if opened = nil; in.Opened != nil {
				in.Opened()
			}
		case <-s.done:
			if opened == nil || !closed(opened) {
				return s.result, s.err
			}
		case <-ctx.Done():
			err = ctx.Err()
		case <-check.C:
			err = g.letGo(s, in)
		}
		if err != nil {
			return ingest.Result{}, err
		}
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// letGo says why a caller should wait no longer. A publisher can try another gateway at no loss, and an encoder cannot.
func (g *gateway) letGo(s *submission, in *wholeSegment) error {
	if in.Delegated {
		return g.sentAway(in.Source.Channel)
	}
	if err := g.cannotList(in.Source.Channel); err != nil {
		return err
	}
	if at := s.transcoded.Load(); at != nil && time.Since(*at) > listTimeout {
		return errStuck
	}
	return nil
}
