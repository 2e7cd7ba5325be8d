package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"unicode"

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
		if ok && hasUnseenCharacters(r.GetRequestId()) {
			const text = "the id %q has a character that does not show, such as a line end or a byte order mark; take that out"
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(text, r.GetRequestId()))
		}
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

// hasUnseenCharacters reports whether an id may look like another. A repeat under it would move money again.
func hasUnseenCharacters(id string) bool {
	return id != strings.TrimSpace(id) || strings.ContainsFunc(id, func(r rune) bool { return !unicode.IsPrint(r) })
}
