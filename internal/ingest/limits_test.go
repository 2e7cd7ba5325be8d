package ingest

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
)

func TestAChannelAtItsLimitsLeavesRoomForOthers(t *testing.T) {
	var l Limits
	for range maxChannelRequests {
		require.NoError(t, l.Acquire("many"))
	}
	require.ErrorIs(t, l.Acquire("many"), ErrTooFast)
	require.NoError(t, l.Acquire("other"))

	for range maxChannelRequests {
		l.Release("many")
	}
	l.Release("other")
	require.Empty(t, l.requests)
}

func TestUnauthenticatedPeersCannotKeepAnEncoderOut(t *testing.T) {
	var l Limits
	l.setAsideUnauthenticated(budget.New(defaultMemory))
	evicted := map[byte]int{}
	enter := func(last byte) *Peer {
		g, err := l.Enter(&net.TCPAddr{IP: net.IPv4(192, 0, 2, last), Port: 1}, func() { evicted[last]++ })
		require.NoError(t, err)
		t.Cleanup(g.Leave)
		return g
	}
	enter(0).Trust()
	enter(1)
	for i := range 2 * maxEncoders {
		enter(byte(2 + i%100))
	}
	enter(1).Trust()
	require.Zero(t, evicted[0]+evicted[1])
	require.Greater(t, evicted[2], 2*maxEncoders/100-maxUnauthenticated/50)

	for range maxEncoders - 2 {
		enter(0).Trust()
	}
	_, err := l.Enter(&net.TCPAddr{}, nil)
	require.ErrorIs(t, err, ErrOverloaded)
}
