package ingest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/process/crash"
)

// An Admitter is a Pipeline that can make the checks of Start without starting anything.
type Admitter interface {
	// Admit returns the refusal that Start would give, if any. It leaves the channel's broadcast alone.
	Admit(ctx context.Context, s Start) error
}

// An EndCounter is an Admitter whose channels' broadcasts can be ended by order. Start refuses a sender that was admitted before one.
type EndCounter interface {
	Ends(channel string) uint64
}

// ErrNoMedia refuses a peer that shook hands and sent no frame.
var ErrNoMedia = fmt.Errorf("%w stream: no video or audio came; this address takes broadcasts only, so watch by HLS", ErrMalformed)

// Admit answers a connection's handshake. Its broadcast begins only at its first frame,
// because a player that was given the ingest address shakes hands just as an encoder does.
func (s *Server) Admit(ctx context.Context, r *Request) error {
	channel, err := s.Pipeline.Authorize(ctx, *r)
	r.Channel, r.Came = channel, s.present()
	admitter, ok := s.Pipeline.(Admitter)
	if err != nil || !ok {
		return err
	}
	// Handshakes have a count of their own, so that players use up no start that the broadcast on air may need.
	if err := s.Limits.AllowStart("handshakes of "+channel, time.Now()); err != nil {
		return err
	}
	err = Persist(ctx, func(ctx context.Context) error {
		return admitter.Admit(ctx, Start{Request: *r, Channel: channel, Delegated: true})
	})
	r.Admitted = err == nil
	if counter, ok := admitter.(EndCounter); ok {
		r.Ends = counter.Ends(channel)
	}
	return err
}

// Parse runs a parser of a broadcaster's bytes, whose panic costs only that stream.
func Parse(read func() error) error {
	err := crash.Contain(read)
	if errors.Is(err, crash.ErrParser) {
		return Malformed(err)
	}
	return err
}
