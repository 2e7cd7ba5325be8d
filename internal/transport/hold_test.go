package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
)

func TestHeldFramesWaitAndKeepTheirOrder(t *testing.T) {
	conn := serve(t, echo).dial(t, identity.New())
	heard := make(chan transport.Kind, 8)
	go func() {
		for frame, err := conn.Next(); err == nil; frame, err = conn.Next() {
			heard <- frame.Kind
		}
	}()
	conn.Flush()
	conn.Hold(1, nil)
	time.Sleep(50 * time.Millisecond)
	require.Empty(t, heard)
	require.NoError(t, conn.Send(2, nil))
	conn.Hold(3, nil, make([]byte, 3<<20))
	conn.Hold(4, nil)
	conn.Flush()
	for kind := range transport.Kind(4) {
		require.Equal(t, kind+1, <-heard)
	}
	conn.Hold(5, nil)
	conn.Flush()
	require.EqualValues(t, 5, <-heard)
}
