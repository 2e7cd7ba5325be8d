package pipeline

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// submitTimeout is well past a segment's length, and the 6 s after which it can only be a gap.
	submitTimeout = 12 * time.Second
	// checkEvery is how often whoever waits for a segment looks for an outage.
	checkEvery = 200 * time.Millisecond
	// A sender that has turned to another gateway, and sent this one nothing for senderGone since, is cut off from it.
	senderGone = time.Second
)

var errSenderGone = errors.New("its sender has turned to that gateway")

var errSuperseded = fmt.Errorf("%w: the segment was sent again before its end had come", ingest.ErrUnavailable)

// A submission is the one pass of a source through this gateway. It outlives its callers, and once its trailer
// has come it lasts until the position is decided or overdue. So a repeat either joins it, or
// learns the decision from the playlist group, and nothing is bought twice.
type submission struct {
	stream *segment.Stream
	// arriving ends when the rest of the stream is no longer waited for.
	arriving     context.Context
	supersede    context.CancelCauseFunc
	opened, done chan struct{}
	opening      sync.Once
	// transcoded says that the workers have finished.
	transcoded bool
	// These are set before done is closed.
	result ingest.Result
	err    error
}

func (s *submission) open() { s.opening.Do(func() { close(s.opened) }) }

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
	for {
		// Work that has been paid for is listed even if its sender has gone.
		life, cancel := context.WithTimeout(context.WithoutCancel(ctx), submitTimeout)
		s := &submission{stream: in.Stream, opened: make(chan struct{}), done: make(chan struct{})}
		s.arriving, s.supersede = context.WithCancelCause(life)
		found, repeat := p.submissions.LoadOrStore(key, s)
		if !repeat {
			in.Memory.Share()
			go func() {
				defer cancel()
				defer in.Memory.Release()
				s.result, s.err = p.run(life, s, &in)
				p.submissions.Delete(key)
				close(s.done)
			}()
			return p.await(ctx, s, &in)
		}
		cancel()
		if first := found.(*submission); p.joins(ctx, first, &in) {
			return p.await(ctx, first, &in)
		} else if err := first.wait(ctx); err != nil {
			return ingest.Result{}, err
		}
	}
}

// run processes a segment, and once more at its end if it could not be followed.
func (p *Pipeline) run(ctx context.Context, s *submission, in *ingest.Segment) (ingest.Result, error) {
	r, err := p.process(ctx, s, in)
	if errors.Is(err, errWantsWhole) {
		s.open()
		if _, err = in.Await(s.arriving); err == nil {
			r, err = p.process(ctx, s, in)
		} else {
			err = fmt.Errorf("%w: the segment's end did not come: %w", ingest.ErrUnavailable, err)
		}
	}
	if errors.Is(err, ingest.ErrUnavailable) && !s.transcoded {
		p.Note(ctx, in)
	}
	// If these fail, the lease runs out. They do nothing to a position that has its source.
	switch {
	case err == nil || !closed(s.opened) || errors.Is(context.Cause(s.arriving), errSuperseded):
	case in.Delegated && in.Stream.Snapshot().Err != nil:
		_ = p.Playlists.Abort(ctx, &in.Header)
	case !s.transcoded:
		_ = p.Playlists.Yield(ctx, &in.Header)
	}
	return r, err
}

// joins reports whether a segment is the one that an earlier submission has. If that one's stream has
// yet to end, its sender has given up on it, and the new one takes its place.
func (p *Pipeline) joins(ctx context.Context, first *submission, in *ingest.Segment) bool {
	if first.stream == in.Stream {
		return true
	}
	earlier := first.stream.Snapshot().Trailer
	if earlier == nil {
		// A stream key alone must not be enough to stop a segment.
		if channel, err := p.channel(in.Header.Channel, in.Delegated); err == nil {
			if _, err := p.newTranscoding(channel, in, in.Stream.Snapshot()); err == nil {
				first.supersede(errSuperseded)
			}
		}
		return false
	}
	_, err := in.Await(ctx)
	return err == nil && !in.Delegated && in.Stream.Snapshot().Trailer.Source == earlier.Source
}

func (s *submission) wait(ctx context.Context) error {
	select {
	case <-s.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Drain returns once no segment is in flight.
func (p *Pipeline) Drain(ctx context.Context) error {
	for {
		busy := false
		p.submissions.Range(func(_, _ any) bool { busy = true; return false })
		if !busy {
			return nil
		}
		if !pace.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
}

// await returns a submission's end, or lets its caller go early if another gateway may do better.
func (p *Pipeline) await(ctx context.Context, s *submission, in *ingest.Segment) (ingest.Result, error) {
	check := time.NewTimer(checkEvery)
	defer check.Stop()
	for opened := s.opened; ; {
		var err error
		select {
		case <-opened:
			if opened = nil; in.Opened != nil {
				in.Opened()
			}
			// No outage that began after the header can be known before the segment's end.
			check.Reset(checkEvery + milliseconds(in.Header.NominalMs-min(in.Stream.Snapshot().Ms, in.Header.NominalMs)))
		case <-s.done:
			if opened == nil || !closed(opened) {
				return s.result, s.err
			}
		case <-ctx.Done():
			err = ctx.Err()
		case <-check.C:
			check.Reset(checkEvery)
			if err = p.letGo(in); err == nil && opened != nil && in.Waiting != nil && p.Peers.InTouch(in.Header.Channel) {
				in.Waiting()
			}
		}
		if err != nil {
			return ingest.Result{}, err
		}
	}
}

// yields answers for a submission whose position another gateway waits for. One that is only slow keeps it:
// the other would buy the segment again, and be no faster.
func (p *Pipeline) yields(in *ingest.Segment) func() error {
	seenBytes, seenAt := -1, time.Duration(0)
	return func() error {
		now := in.Stream.Snapshot()
		if len(now.Data) != seenBytes {
			seenBytes, seenAt = len(now.Data), p.Awake()
		}
		switch {
		case now.Trailer == nil && p.Awake()-seenAt > senderGone+p.Playlists.Grace():
			return errSenderGone
		case p.Peers.PassingOn():
			return errNoWorkers
		}
		return p.letGo(in)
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
func (p *Pipeline) letGo(in *ingest.Segment) error {
	if in.Delegated {
		return p.Peers.SentAway(in.Header.Channel)
	}
	return p.Peers.CannotList(in.Header.Channel)
}
