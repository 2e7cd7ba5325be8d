package ingest

import "errors"

// ErrSentAway marks a Pipeline's refusal as one that waiting will not cure soon, and another gateway will.
// It stops a broadcast, and the call is not repeated.
var ErrSentAway = errors.New("connect to another gateway")

// SendAway stops each broadcast for whose channel cause returns an error. Its playlist stays open.
func (s *Server) SendAway(cause func(channel string) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for channel, b := range s.onAir {
		if err := cause(channel); err != nil {
			b.stop(err)
		}
	}
}
