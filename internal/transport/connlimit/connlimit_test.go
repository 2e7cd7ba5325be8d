package connlimit

import (
	"io"
	"net"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheLargestOriginLosesItsOldestSlot(t *testing.T) {
	limiter := New("test", 4)
	var lost []string
	acquire := func(name string) *Slot { return limiter.Acquire(name[:1], func() { lost = append(lost, name) }) }
	slots := []*Slot{acquire("a1"), acquire("b1"), acquire("b2"), acquire("b3")}
	slots[1].renew()
	// Once all origins are of one size, the oldest goes.
	slots = append(slots, acquire("c1"), acquire("d1"), acquire("e1"))
	require.Equal(t, []string{"b2", "b3", "a1"}, lost)
	for _, slot := range slots {
		slot.Release()
		slot.Release()
	}
	require.Zero(t, limiter.unauthenticated.taken)
	require.Empty(t, limiter.unauthenticated.origins)
}

func TestOneIPv6UserIsOneOrigin(t *testing.T) {
	origin := func(ip string) string { return Origin(&net.TCPAddr{IP: net.ParseIP(ip), Port: 1}) }
	require.Equal(t, origin("2001:db8::1"), origin("2001:db8::ffff:2"))
	require.NotEqual(t, origin("2001:db8::1"), origin("2001:db8:0:1::1"))
	require.Equal(t, "192.0.2.1", origin("::ffff:192.0.2.1"))
}

func TestRateLimiterHoldsBackOnlyTheHasty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pace := NewRateLimiter("test", 1, 2)
		require.Equal(t, []bool{true, true, false}, []bool{pace.Allow("a"), pace.Allow("a"), pace.Allow("a")})
		others := 0
		for i := range 100 {
			if pace.Allow(strconv.Itoa(i)) {
				others++
			}
		}
		require.Greater(t, others, 90)
		time.Sleep(time.Second)
		require.True(t, pace.Allow("a"))
	})
}

func TestListenerClosesTheConnectionSilentLongest(t *testing.T) {
	bound, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer bound.Close()
	limiter := New("test", 2)
	connect := func() (client, server net.Conn) {
		client, err := net.Dial("tcp", bound.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		server, err = limiter.Listener(bound, nil).Accept()
		require.NoError(t, err)
		return client, server
	}
	busy, served := connect()
	speak := func() {
		_, err := busy.Write([]byte{1})
		require.NoError(t, err)
		_, err = served.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	silent, _ := connect()
	speak()
	connect()
	_, err = silent.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	speak()
	require.NoError(t, served.Close())
	require.Equal(t, 1, limiter.unauthenticated.taken)
}
