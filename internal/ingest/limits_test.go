package ingest

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
)

func TestAChannelAtItsLimitsLeavesRoomForOthers(t *testing.T) {
	var l limits
	for range maxChannelRequests {
		require.NoError(t, l.acquire("many"))
	}
	require.ErrorIs(t, l.acquire("many"), ErrTooFast)
	require.NoError(t, l.acquire("other"))

	for range maxChannelRequests {
		l.release("many")
	}
	l.release("other")
	require.Empty(t, l.requests)
}

func TestStrangersCannotKeepAnEncoderOut(t *testing.T) {
	var l limits
	l.seatStrangers(budget.New(defaultMemory))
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
