package ingest

import (
	"context"
	"errors"
)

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

// A Successor is a gateway that can go on with a channel of one that is stopping.
type Successor struct {
	// URL is its base URL, or "" if there is none. RTMP and RTMPS are its host:port for those, if it has them.
	URL, RTMP, RTMPS string
	// OwnHost is the name of the gateway that is stopping. SharedHost is the name that leads to any gateway, if there is one.
	OwnHost, SharedHost string
}

// Successors finds them. It may wait a moment for other gateways to answer.
type Successors interface {
	Of(ctx context.Context, channel string) Successor
}
