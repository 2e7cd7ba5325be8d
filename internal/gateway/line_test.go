package gateway

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

func TestFetchesPassTheLineAndTheNewestGoesFirst(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var sent []string
	for i := range 10 {
		sent = append(sent, fmt.Sprintf("GET /hls/a/720p.m3u8?_HLS_msn=%d HTTP/1.1\n", i), fmt.Sprintf("POST /push/v1/segment HTTP/1.%d\n", i))
	}
	const fetch = "GET /hls/a/7.proof HTTP/1.1\n"
	for _, request := range append(sent, fetch) {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte(request))
		require.NoError(t, err)
	}
	l := lineUp(connlimit.New("test", 100).Listener(listener)).(*line)
	waiting := func() int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return len(l.waiting)
	}
	// One is already at the door.
	require.Eventually(t, func() bool { return waiting() == len(sent)-1 }, 5*time.Second, time.Millisecond)
	time.Sleep(50 * time.Millisecond)

	var got []string
	for range len(sent) + 1 {
		conn, err := l.Accept()
		require.NoError(t, err)
		defer conn.Close()
		request, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, err)
		got = append(got, request)
	}
	require.Contains(t, got[:2], fetch)
	rest := slices.DeleteFunc(sent, func(request string) bool { return slices.Contains(got[:2], request) })
	slices.Reverse(rest)
	require.Equal(t, rest, got[2:])

	require.NoError(t, l.Close())
	_, err = l.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestLineClosesWhatHasWaitedTooLong(t *testing.T) {
	old, peer := net.Pipe()
	fresh, _ := net.Pipe()
	l := &line{waiting: []arrival{{old, time.Now().Add(-longestWait - time.Second)}, {fresh, time.Now()}}}
	require.Equal(t, fresh, l.next())
	require.Nil(t, l.next())
	_, err := peer.Read(make([]byte, 1))
	require.Error(t, err)
}
