package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"
)

// VersionHeader carries the version of the record that a call changes: in a request the one that the caller has seen,
// and in a refusal the one that the record has.
const VersionHeader = "Tombola-Version"

// fence keeps a call that is given up from being made after any later change to its record.
func fence(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		for seen := "0"; ; {
			request.Header().Set(VersionHeader, seen)
			response, err := next(ctx, request)
			refusal, refused := errors.AsType[*connect.Error](err)
			if !refused || refusal.Meta().Get(VersionHeader) == "" {
				return response, err
			}
			seen = refusal.Meta().Get(VersionHeader)
		}
	}
}
