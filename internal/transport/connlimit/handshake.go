package connlimit

import (
	"context"
	"time"
)

type handshakeKey struct{}

// WithHandshake returns the context for the requests of a TLS connection, whose handshake this process began to answer then.
func WithHandshake(ctx context.Context, began time.Time) context.Context {
	return context.WithValue(ctx, handshakeKey{}, began)
}

// Handshake returns that time, before which no such request can have been sent. It is zero if it is not known.
func Handshake(ctx context.Context) time.Time {
	began, _ := ctx.Value(handshakeKey{}).(time.Time)
	return began
}
