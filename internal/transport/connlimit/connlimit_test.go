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

func TestTheLargestPartyLosesItsOldestSeat(t *testing.T) {
	room := NewRoom("test", 4)
	var lost []string
	enter := func(name string) *Seat { return room.Enter(name[:1], func() { lost = append(lost, name) }) }
	seats := []*Seat{enter("a1"), enter("b1"), enter("b2"), enter("b3")}
	seats[1].renew()
	// Once all parties are of one size, the oldest goes.
	seats = append(seats, enter("c1"), enter("d1"), enter("e1"))
	require.Equal(t, []string{"b2", "b3", "a1"}, lost)
	for _, seat := range seats {
		seat.Leave()
		seat.Leave()
	}
	require.Zero(t, room.taken)
	require.Empty(t, room.origins)
}

func TestOneIPv6UserIsOneOrigin(t *testing.T) {
	origin := func(ip string) string { return Origin(&net.TCPAddr{IP: net.ParseIP(ip), Port: 1}) }
	require.Equal(t, origin("2001:db8::1"), origin("2001:db8::ffff:2"))
	require.NotEqual(t, origin("2001:db8::1"), origin("2001:db8:0:1::1"))
	require.Equal(t, "192.0.2.1", origin("::ffff:192.0.2.1"))
}

func TestPaceHoldsBackOnlyTheHasty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pace := NewPace("test", 1, 2)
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
	room := NewRoom("test", 2)
	connect := func() (client, server net.Conn) {
		client, err := net.Dial("tcp", bound.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		server, err = room.Listener(bound).Accept()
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
	require.Equal(t, 1, room.taken)
}
