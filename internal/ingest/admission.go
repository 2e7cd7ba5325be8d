package ingest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/crash"
)

// An Admitter is a Pipeline that can make the checks of Start without starting anything.
type Admitter interface {
	// Admit returns the refusal that Start would give, if any. It leaves the channel's broadcast alone.
	Admit(ctx context.Context, s Start) error
}

var errNoMedia = fmt.Errorf("%w stream: no video or audio came; this address takes broadcasts only, so watch by HLS", ErrMalformed)

// admit answers a connection's handshake. Its broadcast begins only at its first frame,
// because a player that was given the ingest address shakes hands just as an encoder does.
func (s *Server) admit(ctx context.Context, r *Request) error {
	channel, err := s.pipeline.Authorize(ctx, *r)
	admitter, ok := s.pipeline.(Admitter)
	if err != nil || !ok {
		return err
	}
	// Handshakes have a count of their own, so that players use up no start that the broadcast on air may need.
	if err := s.limits.allowStart("handshakes of "+channel, time.Now()); err != nil {
		return err
	}
	err = persist(ctx, func(ctx context.Context) error {
		return admitter.Admit(ctx, Start{Request: *r, Channel: channel, Delegated: true})
	})
	r.Admitted = err == nil
	return err
}

// awaitFrame reads MPEG-TS until it has held a frame, and returns all that it read, which held then counts.
func awaitFrame(ctx context.Context, pieces <-chan []byte, held *budget.Hold) (head []byte, err error) {
	const maxHeadBytes = 2 * mpegts.MaxFrameBytes
	ctx, cancel := context.WithTimeoutCause(ctx, idleTimeout, errNoMedia)
	defer cancel()
	found := false
	reader := mpegts.Reader{OnFrame: func(mpegts.Codec, mpegts.Frame) error { found = true; return nil }}
	for more := true; more && len(head) < maxHeadBytes; {
		var piece []byte
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case piece, more = <-pieces:
		}
		// Both head and the reader's frame grow by a quarter at a time.
		if err := held.Resize((len(head) + len(piece)) * 5 / 2); err != nil {
			return nil, err
		}
		head = append(head, piece...)
		err := parse(func() error {
			if !more {
				return reader.Flush()
			}
			_, err := reader.Write(piece)
			return err
		})
		if found {
			return head, nil
		}
		if err != nil {
			return nil, malformed(err)
		}
	}
	return nil, errNoMedia
}

// parse runs a parser of a broadcaster's bytes, whose panic costs only that stream.
func parse(read func() error) error {
	err := crash.Contain(read)
	if errors.Is(err, crash.ErrParser) {
		return malformed(err)
	}
	return err
}
