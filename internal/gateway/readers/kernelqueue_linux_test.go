package readers

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheKernelTellsAndLimitsTheLengthOfAListenersQueue(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	queue := kernelQueueOf(l)
	dial := func(patience time.Duration) error {
		conn, err := net.DialTimeout("tcp", l.Addr().String(), patience)
		if err == nil {
			t.Cleanup(func() { _ = conn.Close() })
		}
		return err
	}
	for range 3 {
		require.NoError(t, dial(time.Minute))
	}
	require.Eventually(t, func() bool { return queue.length() == 3 }, time.Minute, time.Millisecond)

	queue.limit(2)
	require.Error(t, dial(50*time.Millisecond))
	require.Equal(t, 3, queue.length(), "those that wait stay")
	queue.limit(longestBacklog)
	require.NoError(t, dial(time.Minute))
}
