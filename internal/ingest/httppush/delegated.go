package httppush

import (
	"context"
	"errors"
	"net/http"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// This file takes the segments of ingest processes. They come as a publisher's do, but the gateway signs them.

// Encoders says whose segments an ingest process sends.
type Encoders interface {
	// Identify returns a request's encoder, and whether that is connected to this gateway's own ports.
	Identify(r *http.Request) (encoder ingest.Request, local bool, err error)
	// Recheck says why an encoder that was admitted must stop now, if it must.
	Recheck(ctx context.Context, encoder ingest.Request) error
}

// NewDelegated returns a handler for segments that nobody has signed. Only the network's own nodes may reach it.
// Their senders report and count what is refused, since only they know whether another gateway took it.
func NewDelegated(intake *ingest.Server, gateway ingest.Gateway, encoders Encoders) http.Handler {
	s := newServer(intake, gateway)
	s.encoders = encoders
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+push.PathSegment, s.pushSegment)
	mux.HandleFunc("POST "+push.PathClock, s.pushClock)
	mux.HandleFunc("POST "+push.PathRoom, s.pushRoom)
	mux.HandleFunc("POST "+push.PathKeep, s.pushKeep)
	return mux
}

func (s *server) delegated() bool { return s.encoders != nil }

func (s *server) refuse(w http.ResponseWriter, err error) {
	if s.delegated() {
		ingest.WriteRefusal(w, err, "")
	} else {
		ingest.Refuse(w, err)
	}
}

// A sender is who made a request.
type sender struct {
	ingest.Request
	// local is as in ingest.Segment.
	local bool
	// terms are its channel's KeepTerms when it was authorized.
	terms string
}

func (s *server) authorizeEncoder(r *http.Request) (sender, error) {
	encoder, local, err := s.encoders.Identify(r)
	if err == nil {
		err = s.encoders.Recheck(r.Context(), encoder)
	}
	return sender{Request: encoder, local: local}, err
}

// recheck does nothing for a publisher.
func (s *server) recheck(ctx context.Context, from sender) error {
	if !s.delegated() {
		return nil
	}
	return s.encoders.Recheck(ctx, from.Request)
}

// explain names the order that fenced an encoder's segment, if one did.
func (s *server) explain(ctx context.Context, from sender, refusal error) error {
	if errors.Is(refusal, playview.ErrFenced) {
		if order := s.recheck(ctx, from); order != nil && !errors.Is(order, ingest.ErrUnavailable) {
			return order
		}
	}
	return refusal
}
