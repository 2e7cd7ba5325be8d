package client

import (
	"context"
	"time"

	"connectrpc.com/connect"
)

type callTimeoutKey struct{}

// WithCallTimeout gives each call that is made with the context so long, however many there are.
func WithCallTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, callTimeoutKey{}, timeout)
}

func timeCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if timeout, ok := ctx.Value(callTimeoutKey{}).(time.Duration); ok {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		return next(ctx, request)
	}
}
