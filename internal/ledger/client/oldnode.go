package client

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tombola-live/tombola/internal/version"
)

// newFieldsPrefix goes before the path of a request that has a field which the last release lacks.
// A node of that release would drop the field, do the rest and report success. It finds no such path, and does nothing.
var newFieldsPrefix = fmt.Sprint("/v", version.Newest)

// TrimKnownPrefix takes off the prefix of this release's clients, or of an earlier one's.
func TrimKnownPrefix(path string) string {
	for known := version.V8; known <= version.Newest; known++ {
		if rest, found := strings.CutPrefix(path, "/v"+strconv.Itoa(known)+"/"); found {
			return "/" + rest
		}
	}
	return path
}

type prefixKey struct{}

// prefixOf returns what goes before the path of the call that ctx belongs to.
func prefixOf(ctx context.Context) string {
	prefix, _ := ctx.Value(prefixKey{}).(string)
	return prefix
}

// avoidOldNodes has a node of the last release refuse what it cannot do, and explains the refusal.
func avoidOldNodes(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		lacks := "the call " + path.Base(request.Spec().Procedure)
		if field := version.InactiveField(request.Any().(proto.Message), version.Oldest); field != nil {
			ctx, lacks = context.WithValue(ctx, prefixKey{}, newFieldsPrefix), string(field.Name())
		}
		response, err := next(ctx, request)
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return nil, connect.NewError(connect.CodeFailedPrecondition,
				fmt.Errorf("a ledger node runs an earlier release, which lacks %s; upgrade every node, and run `tombola upgrade finalize` first", lacks))
		}
		return response, err
	}
}
