package client

import (
	"context"
	"crypto/rand"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fillRequestID gives a request without an id a random one, which all attempts of the call share.
// A caller that may repeat the whole call sets its own.
func fillRequestID(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		r, ok := request.Any().(interface {
			proto.Message
			GetRequestId() string
		})
		if ok && r.GetRequestId() == "" {
			message := r.ProtoReflect()
			field := message.Descriptor().Fields().ByName("request_id")
			message.Set(field, protoreflect.ValueOfString(rand.Text()))
			// If the caller sends the same message again, it means another change.
			defer message.Clear(field)
		}
		return next(ctx, request)
	}
}
