package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/process/pace"
)

func TestEachOfManyCallsHasTheWholeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := WithCallTimeout(t.Context(), 15*time.Second)
		call := func(takes time.Duration) error {
			_, err := timeCall(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
				pace.Sleep(ctx, takes)
				return nil, ctx.Err()
			})(ctx, nil)
			return err
		}
		for range 3 {
			require.NoError(t, call(14*time.Second))
		}
		require.ErrorIs(t, call(16*time.Second), context.DeadlineExceeded)
	})
}
