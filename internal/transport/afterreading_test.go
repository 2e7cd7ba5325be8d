package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/transport"
)

func TestAfterReadingWaitsForWhatHadArrivedAndNoMore(t *testing.T) {
	_, wide := widened(t, echo)
	for _, client := range []*transport.Conn{dialWith(t, echo), wide} {
		for _, size := range []int{0, 1, 5600, 20_000} {
			roundTrip(t, client, 1)
			before := client.Arrived()
			require.NoError(t, client.Send(2, nil, make([]byte, size)))
			require.Eventually(t, func() bool { return client.Arrived() > before+uint64(size) }, time.Minute, time.Millisecond)
			// Nothing more comes until the call, so a count that is a byte too high would wait for ever.
			called := false
			client.AfterReading(func() {
				called = true
				require.NoError(t, client.Send(3, nil))
			})
			frame, err := client.Next()
			require.NoError(t, err)
			require.Equal(t, transport.Kind(2), frame.Kind)
			require.False(t, called)
			giveUp := time.AfterFunc(time.Minute, client.Close)
			frame, err = client.Next()
			giveUp.Stop()
			require.NoError(t, err)
			require.Equal(t, transport.Kind(3), frame.Kind)
		}
	}
}
