package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// Left to itself, TCP sends a frame again after 0.2, 0.4, 0.8 and 1.6 s.
func TestALostPacketIsSentAgainSoonAndCounted(t *testing.T) {
	tier.System(t)
	if unix.Access("/proc/sys/net/ipv4/tcp_rto_max_ms", unix.F_OK) != nil {
		t.Skip("it needs Linux 6.15")
	}
	server, client, heal := partitioned(t)
	require.NoError(t, server.Send(1, nil))
	time.Sleep(1550 * time.Millisecond)
	heal()
	_, err := client.Next()
	require.NoError(t, err)
	require.GreaterOrEqual(t, server.Path().Resent, uint32(4))
}
