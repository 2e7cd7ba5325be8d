package ingest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file closes the playlist of a sender that has finished. Nobody else knows that it has, so the end is sent until it is answered, whoever still waits for that.

// longestEndPause separates the tries of an end in a long outage. After one, the ledger waits playview.OffAir before it announces a loss.
const longestEndPause = time.Second

var errEndUnanswered = fmt.Errorf("%w: the broadcast's end has not been confirmed yet", ErrUnavailable)

// An ending is a broadcast's end on its way to the ledger.
type ending struct {
	broadcast playview.Broadcast
	stop      context.CancelFunc
	// failed is closed when a try first gets no answer. err is set before done is closed.
	failed, done chan struct{}
	err          error
}

// endings has at most one for each channel. Its zero value is ready.
type endings struct {
	mu       sync.Mutex
	channels map[string]*ending
}

// End is the one way off the air for a sender that has finished, whatever its protocol. It closes the playlist, unless a standby goes on with it.
// In an outage it soon returns ErrUnavailable, and goes on in the background.
func (s *Server) End(ctx context.Context, channel string, b playview.Broadcast) error {
	return s.endings.begin(s, channel, b).await(ctx, AdmitWithin)
}

// awaitEnd is End for a stream. The process may exit once it has returned, so it outwaits an outage for as long as a playlist stays open, or until serving ends.
func (s *Server) awaitEnd(serving context.Context, channel string, b playview.Broadcast) error {
	e := s.endings.begin(s, channel, b)
	if err := e.await(serving, playview.Silence); serving.Err() == nil {
		return err
	}
	return e.await(context.WithoutCancel(serving), AdmitWithin)
}

// begin joins the same end, and takes the place of an earlier one.
func (all *endings) begin(s *Server, channel string, b playview.Broadcast) *ending {
	all.mu.Lock()
	defer all.mu.Unlock()
	e := &ending{broadcast: b, failed: make(chan struct{}), done: make(chan struct{})}
	switch other := all.channels[channel]; {
	case other == nil:
	case other.broadcast == b:
		return other
	case other.broadcast.Number > b.Number:
		e.err = playview.ErrFenced
		close(e.done)
		return e
	default:
		other.stop()
	}
	if all.channels == nil {
		all.channels = map[string]*ending{}
	}
	ctx, stop := context.WithCancel(context.Background())
	e.stop, all.channels[channel] = stop, e
	go func() {
		defer stop()
		defer close(e.done)
		e.err = e.run(ctx, s, channel)
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.channels[channel] == e {
			delete(all.channels, channel)
		}
	}()
	return e
}

// run returns the answer.
func (e *ending) run(ctx context.Context, s *Server, channel string) error {
	for pause := retryPause; ; pause = min(2*pause, longestEndPause) {
		err := s.tryEnd(ctx, channel, e.broadcast)
		if ctx.Err() == nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		if !closed(e.failed) {
			if close(e.failed); troubleLog.Allow() {
				slog.Warn("a broadcast has finished, and its end is sent until the network confirms it", "channel", channel, "cause", err)
			}
		}
		if !pace.Sleep(ctx, pause) {
			return errEndUnanswered
		}
	}
}

// await returns the answer, unless there is none so long after the first try has failed.
func (e *ending) await(ctx context.Context, patience time.Duration) error {
	var overdue <-chan time.Time
	for failed := e.failed; ; failed = nil {
		select {
		case <-e.done:
			return e.err
		case <-failed:
			overdue = time.After(patience)
		case <-overdue:
			return errEndUnanswered
		case <-ctx.Done():
			return errEndUnanswered
		}
	}
}

func (s *Server) tryEnd(ctx context.Context, channel string, b playview.Broadcast) error {
	if relieved, err := s.awaitRelief(ctx, channel, b.Number, 0); relieved || err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.Pipeline.End(ctx, channel, b.Number, b.Next)
}

// AwaitRelief tells the channel's standbys that a broadcast's sender has finished. It returns once one is on air, or none will be.
// A second call, in any process, waits no longer than the first did.
func (s *Server) AwaitRelief(ctx context.Context, channel string, broadcast uint64) (relieved bool, _ error) {
	return s.awaitRelief(ctx, channel, broadcast, callTimeout)
}

// awaitRelief fails once the ledger has been silent for patience.
func (s *Server) awaitRelief(ctx context.Context, channel string, broadcast uint64, patience time.Duration) (relieved bool, _ error) {
	if s.ReportEncoders == nil {
		return false, nil
	}
	// A new leader gives the standbys their time again, and that is waited for once.
	for began := time.Now(); ; pace.Sleep(ctx, standby.ReportEvery) {
		switch status, err := s.awaitStatus(ctx, patience, channel, &pb.EncoderReport{Channel: channel, Broadcast: broadcast, Gone: true}); {
		case err != nil:
			return false, err
		case status.Broadcast != broadcast:
			return status.Broadcast > broadcast && playlist.Reason(status.Reason) != playlist.Newest, nil
		case !standby.MayRelieve(status) || time.Since(began) > 2*standby.ReliefWithin:
			return false, nil
		}
	}
}
