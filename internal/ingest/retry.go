package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file says which calls of a pipeline are made again. A stream's segment that a gateway has failed is not: package pushclient repeats that.

const (
	// RefusalPause is how often a refused segment is offered again while it arrives.
	RefusalPause = 500 * time.Millisecond
	// callTimeout bounds each call of the pipeline, which decides any segment within 6 s of its end.
	callTimeout = deadlines.Answer
	// retryPause separates two calls of a pipeline that is unavailable.
	retryPause = 200 * time.Millisecond
)

// A Failover is a Pipeline that reaches several gateways. Its Submit goes on through their failures until the segment is overdue, and is not repeated.
type Failover interface {
	FailsOver()
}

// Offer calls submit for a segment. A refusal that time can cure stands only once the segment has ended.
func Offer(ctx context.Context, stream *segment.Stream, submit func() error) error {
	for {
		arriving := !closed(stream.Ended())
		switch err := submit(); {
		case err != nil && ctx.Err() != nil:
			return context.Cause(ctx)
		case !arriving || !Curable(err) || errors.Is(err, ErrSentAway):
			return err
		}
		if err := pauseOrEnd(ctx, stream, RefusalPause); err != nil {
			return err
		}
	}
}

// pauseOrEnd waits so long, or until a stream ends. It returns the error of one that has broken off, or why ctx has ended.
func pauseOrEnd(ctx context.Context, stream *segment.Stream, pause time.Duration) error {
	select {
	case <-time.After(pause):
	case <-stream.Ended():
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return stream.Snapshot().Err
}

// submitThroughFailures submits a segment. One that is cut in a gateway has nowhere else to go, so it is repeated there while that is unavailable.
// The last try comes when it is overdue: it cannot be listed then, but it becomes a gap at once.
func submitThroughFailures(ctx context.Context, p Pipeline, stream *segment.Stream, describe func() Segment) (Result, error) {
	_, failsOver := p.(Failover)
	for failed := false; ; failed = true {
		end := stream.Snapshot().Trailer
		last := failsOver || end != nil && time.Since(end.Ingested) >= deadlines.Gap
		result, err := authorizeAndSubmit(ctx, p, describe())
		if last || !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrSentAway) || ctx.Err() != nil {
			if failed && err != nil {
				err = AfterGapReport(err)
			}
			return result, err
		}
		if end != nil {
			time.Sleep(retryPause)
		} else if err := pauseOrEnd(ctx, stream, retryPause); err != nil {
			return Result{}, AfterGapReport(err)
		}
	}
}

// authorizeAndSubmit asks each time, which lets a rotated key end the broadcast. A gateway that sends its senders away must still hear of the position.
func authorizeAndSubmit(ctx context.Context, p Pipeline, s Segment) (Result, error) {
	if _, err := p.Authorize(ctx, s.Encoder); err != nil && !errors.Is(err, ErrSentAway) {
		return Result{}, err
	}
	return p.Submit(ctx, s)
}

// Curable reports whether a refusal may be lifted before the segment has ended.
func Curable(err error) bool {
	return errors.Is(err, ErrNoFunds) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrNoWorkers)
}

// A gapReportedError is a refusal that followed one for which the playlist group is told of the position.
type gapReportedError struct{ error }

func (e gapReportedError) Unwrap() error { return e.error }

// AfterGapReport marks the refusal of a segment that some gateway had been unavailable for. Its words stay the same.
func AfterGapReport(refusal error) error { return gapReportedError{refusal} }

// MayBeGapReported reports whether a refused segment's position may become a gap by itself, so that no later segment can take it.
// A gateway of another cell only says where the channel is, and tells no playlist group.
func MayBeGapReported(err error) bool {
	return errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOtherCell) || errors.As(err, new(gapReportedError))
}

// Persist makes a call that is safe to repeat, again and again while the pipeline is unavailable.
// Its last try may run on, unless the one before failed at the auth webhook.
func Persist(ctx context.Context, call func(context.Context) error) error {
	until := time.Now().Add(AdmitWithin)
	patient, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	punctual, cancelPunctual := context.WithDeadline(ctx, until)
	defer cancelPunctual()
	ctx = patient
	for before := error(nil); ; pace.Sleep(ctx, retryPause) {
		last := !time.Now().Before(until)
		err := call(ctx)
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
			return cmp.Or(before, err) // A try that was cut short has less to say.
		}
		if ctx = patient; errors.Is(err, ErrAuthWebhook) {
			ctx = punctual
		}
		if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrSentAway) || last || ctx.Err() != nil {
			return err
		}
		before = err
	}
}
