package ingest

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tombola-live/tombola/internal/process/crash"
)

// ErrNoMedia refuses a peer that shook hands and sent no frame.
var ErrNoMedia = fmt.Errorf("%w stream: no video or audio came; this address takes broadcasts only, so watch by HLS", ErrMalformed)

// ErrAuthWebhook begins the refusal of a sender on which the webhook gave no verdict. Its code is that of ErrUnavailable, so it is known by these words.
var ErrAuthWebhook = fmt.Errorf("%w: the auth webhook failed", ErrUnavailable)

// AdmitWithin bounds a handshake's wait for gateways, and any sender's wait for the auth webhook, however many gateways can be asked.
const AdmitWithin = 5 * time.Second

// Admit answers a connection's handshake. Its broadcast begins only at its first frame,
// because a player that was given the ingest address shakes hands just as an encoder does.
func (s *Server) Admit(ctx context.Context, r *Request) error {
	err := s.Authorize(ctx, r)
	channel := r.Channel
	if r.Came = s.present(); err != nil {
		return err
	}
	// Handshakes have a count of their own, so that players use up no start that the broadcast on air may need.
	if err := s.Limits.AllowStart("handshakes of "+channel, time.Now()); err != nil {
		return err
	}
	if r.Session != 0 {
		r.Connection = rand.Uint64() | 1
	}
	ctx, timeOut := context.WithCancelCause(ctx)
	defer timeOut(nil)
	defer s.AfterAwake(AdmitWithin, func() { timeOut(context.DeadlineExceeded) })()
	asked := Start{Request: *r, Channel: channel, Delegated: true}
	cryptorand.Read(asked.Nonce[:]) // The auth webhook knows a retry by it.
	err = Persist(ctx, func(ctx context.Context) (err error) {
		r.Ends, err = s.Pipeline.Admit(ctx, asked)
		return err
	})
	r.Admitted = err == nil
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
