package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/process/pace"
)

func TestAnEagerDialConnectsSoonAfterACutEndsHoweverLongThePathIs(t *testing.T) {
	const cut, kernelRepeatsEvery = 1050 * time.Millisecond, time.Second
	for _, roundTrip := range []time.Duration{time.Millisecond, 600 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			healed := time.Now().Add(cut)
			conn, err := firstAnswer(t.Context(), func(ctx context.Context) (net.Conn, error) {
				for time.Now().Before(healed) {
					if !pace.Sleep(ctx, kernelRepeatsEvery) {
						return nil, ctx.Err()
					}
				}
				pace.Sleep(ctx, roundTrip)
				conn, _ := net.Pipe()
				return conn, nil
			})
			require.NoError(t, err)
			require.NoError(t, conn.SetDeadline(time.Time{}), "the connection was closed")
			require.Less(t, time.Since(healed), roundTrip+300*time.Millisecond)
		})
	}
}
