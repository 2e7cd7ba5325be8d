package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
)

func TestALinkIsNotReadyWhileItsPeerDoesNotRead(t *testing.T) {
	read := make(chan struct{})
	conn := serve(t, func(ctx context.Context, conn *transport.Conn) (err error) {
		select {
		case <-read:
		case <-ctx.Done():
		}
		for err == nil {
			_, err = conn.Next()
		}
		return err
	}).dial(t, identity.New())
	require.NoError(t, conn.LimitUnsent())

	woken, piece, sent := make(chan struct{}, 1), make([]byte, 8<<10), 0
	for stuck := false; !stuck; {
		for ; conn.Ready(func() { woken <- struct{}{} }); sent += len(piece) {
			require.NoError(t, conn.Send(1, nil, piece))
			require.Less(t, sent, 1<<20, "only the peer's window, and little more, is taken")
		}
		select {
		case <-woken:
		case <-time.After(500 * time.Millisecond):
			stuck = true
		}
	}
	close(read)
	select {
	case <-woken:
	case <-time.After(30 * time.Second):
		require.FailNow(t, "it was not woken")
	}
}
