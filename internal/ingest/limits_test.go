package ingest

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAChannelAtItsLimitsLeavesRoomForOthers(t *testing.T) {
	var l limits
	for range maxChannelRequests {
		require.NoError(t, l.acquire("many", 1))
	}
	require.ErrorIs(t, l.acquire("many", 1), ErrTooFast)
	require.NoError(t, l.acquire("large", maxChannelBytes))
	require.ErrorIs(t, l.grow("large", 1), ErrTooFast)
	require.NoError(t, l.acquire("other", 1))

	for range maxChannelRequests {
		l.release("many", 1)
	}
	l.release("large", maxChannelBytes)
	l.release("other", 1)
	require.Empty(t, l.held)
	require.Zero(t, l.bytes)
}

func TestStrangersCannotKeepAnEncoderOut(t *testing.T) {
	var l limits
	evicted := map[byte]int{}
	enter := func(last byte) *guest {
		g, err := l.enter(&net.TCPAddr{IP: net.IPv4(192, 0, 2, last), Port: 1}, func() { evicted[last]++ })
		require.NoError(t, err)
		t.Cleanup(g.leave)
		return g
	}
	enter(0).admit()
	enter(1)
	for i := range 2 * maxEncoders {
		enter(byte(2 + i%100))
	}
	enter(1).admit()
	require.Zero(t, evicted[0]+evicted[1])
	require.Greater(t, evicted[2], 2*maxEncoders/100-maxStrangers/50)

	for range maxEncoders - 2 {
		enter(0).admit()
	}
	_, err := l.enter(&net.TCPAddr{}, nil)
	require.ErrorIs(t, err, ErrOverloaded)
}
