package ingest

import "context"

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
