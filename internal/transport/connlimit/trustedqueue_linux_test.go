package connlimit

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// floodedPort returns a way to dial one whose queue is full, and which nobody accepts from.
func floodedPort(t *testing.T, limiter *Limiter, host string) (connects func(from string) bool) {
	port, err := Listen(net.JoinHostPort(host, "0"))
	if err != nil && host == "::1" {
		t.Skip("this machine has no IPv6")
	}
	require.NoError(t, err)
	_, closeQueues := limiter.TrustedQueues(port, Retrying)
	t.Cleanup(func() { closeQueues(); _ = port.Close() })
	_, err = Listen(port.Addr().String())
	require.ErrorIs(t, err, unix.EADDRINUSE, "a second process could share the port")

	const backlog = 4
	require.NoError(t, setOption(port, func(fd int) error { return unix.Listen(fd, backlog) }))
	connects = func(from string) bool {
		dialer := net.Dialer{Timeout: 300 * time.Millisecond, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		conn, err := dialer.DialContext(t.Context(), "tcp", port.Addr().String())
		return err == nil && conn.Close() == nil
	}
	for queued := 0; queued <= backlog; {
		if connects(host) {
			queued++
		}
	}
	require.Eventually(t, func() bool { return !connects(host) }, 20*time.Second, time.Millisecond)
	return connects
}

func TestAKnownSenderConnectsThoughViewersHaveFilledTheKernelsQueue(t *testing.T) {
	tier.System(t)
	for host, sender := range map[string]string{"127.0.0.1": "127.0.0.2", "::1": "::1"} {
		t.Run(host, func(t *testing.T) {
			limiter := New("test", 10)
			connects := floodedPort(t, limiter, host)
			for i := range 3*mostSteered - 1 {
				limiter.steering.add(fmt.Sprintf("198.18.%d.%d", i/256, i%256))
			}
			limiter.steering.add(Origin(&net.TCPAddr{IP: net.ParseIP(sender)}))
			require.Eventually(t, func() bool { return connects(sender) }, 20*time.Second, steerEvery)
		})
	}
}
