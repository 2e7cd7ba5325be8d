package upload

import (
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
)

// This file knows since when every upload that was sent here has been judged. A silence before that may not be its sender's.

// missUploads notes that some may have gone unjudged until now.
func (s *Server) missUploads() { s.listening.Store(new(time.Now())) }

// missIfOwnFault is missUploads if a request was refused for no fault of its sender's.
func (s *Server) missIfOwnFault(refusal error) {
	if anotherMayServe(refusal) || errors.Is(refusal, ingest.ErrUnavailable) {
		s.missUploads()
	}
}

// listeningSince returns the last time that this gateway, or one that forwarded the request, may have missed an upload.
func (s *Server) listeningSince(r *request) time.Time {
	return latest(*s.listening.Load(), r.forwarderListening)
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
