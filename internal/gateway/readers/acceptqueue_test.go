package readers

import (
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// dialled returns the ends of a connection whose request has come.
func dialled(t *testing.T, request string) (client net.Conn, server socket) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	var ends [2]net.Conn
	for i, fd := range fds {
		file := os.NewFile(uintptr(fd), "socket")
		ends[i], err = net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		t.Cleanup(func() { _ = ends[i].Close() })
	}
	_, err = io.WriteString(ends[0], request)
	require.NoError(t, err)
	return ends[0], socket{ends[1].(*net.UnixConn)}
}

func laneOf(segments int, since time.Time) *lane {
	l := &lane{ageLead: time.Hour}
	for i := range uint64(segments) {
		l.add(&turn{number: i, cost: 2 * largeCost, since: since})
	}
	return l
}

func impatientLaneOf(segments int, since time.Time) *lane {
	l := laneOf(segments, since)
	for _, t := range l.byArrival {
		t.refusable, l.refusable = true, append(l.refusable, t)
	}
	return l
}

func TestOnlyACrowdIsRefusedEarly(t *testing.T) {
	now := time.Now()
	_, refusal := impatientLaneOf(crowd, now.Add(-2*refuseAfter)).next(now)
	require.ErrorIs(t, refusal, errBusy)
	_, refusal = impatientLaneOf(crowd-1, now.Add(-2*refuseAfter)).next(now)
	require.NoError(t, refusal)
}

const restOfHead = " HTTP/1.1\r\nHost: gateway\r\n\r\n"

// newAcceptQueue has all the CPU that it wants, and a crowd for the channel "final". dial returns once the accept queue has sorted a request.
func newAcceptQueue(t *testing.T, most int) (q *Queue, dial func(request string) (client net.Conn), accept func() (request string)) {
	q, kernel := New(), arrivals{conns: make(chan net.Conn, 100)}
	t.Cleanup(func() { close(kernel.conns) })
	q.acceptCredit = time.Hour
	long, never := time.Now().Add(-2*closedAfter), time.Now().Add(time.Hour)
	q.lanes = map[string]*lane{"final": laneOf(crowd, long), "": laneOf(crowd, long), "news": laneOf(crowd, never), "quiet": laneOf(crowd-1, long)}
	l := q.Listener(kernel, most)
	dial = func(request string) net.Conn {
		client, server := dialled(t, request)
		kernel.conns <- server
		synctest.Wait()
		return client
	}
	return q, dial, func() string {
		conn, err := l.Accept()
		require.NoError(t, err)
		got := make([]byte, headBytes)
		n, _ := conn.Read(got)
		return string(got[:n])
	}
}

func TestACrowdsNewcomersWaitBehindEverybodyElseAndAreThenServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial, accept := newAcceptQueue(t, 100)
		others := []string{
			"GET /hls/news/720p.m3u8" + restOfHead, "GET /hls/quiet/720p.m3u8" + restOfHead, "GET /hls/finals/720p.m3u8" + restOfHead,
			"POST /live/final" + restOfHead, "GET /hls/final", "PRI * HTTP/2.0\r\n", "",
		}
		began, newcomer := time.Now(), func(i int) string { return fmt.Sprint("GET /hls/final/", i, restOfHead) }
		for i, request := range others {
			require.NoError(t, dial("GET /hls/final/gone"+restOfHead).Close())
			dial(newcomer(i))
			require.NoError(t, dial(request).Close())
			require.Equal(t, request, accept())
		}
		require.Zero(t, time.Since(began))
		for i := range others {
			require.Equal(t, newcomer(i), accept())
		}
		require.Equal(t, patient, time.Since(began))
	})
}

func TestANewcomerIsHeldAsideOnlyWhileItsChannelHasACrowdAndThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, dial, accept := newAcceptQueue(t, 1)
		began, requests := time.Now(), []string{"GET /hls/final/0", "GET /hls/final/1", "GET /hls/final/2"}
		for _, request := range requests {
			dial(request)
		}
		require.Equal(t, requests[2], accept())
		q.mu.Lock()
		delete(q.lanes, "final")
		q.mu.Unlock()
		require.Equal(t, requests[:2], []string{accept(), accept()})
		require.Zero(t, time.Since(began))
	})
}

func TestNoNewcomerIsHeldAsideFromACrowdWhoseAnswersAreAllSmall(t *testing.T) {
	q, long := New(), time.Now().Add(-2*hangsUpAfter)
	l := impatientLaneOf(2, long)
	for i := range uint64(crowd) {
		l.add(&turn{number: 2 + i, cost: requestCost, since: long})
	}
	q.lanes["final"] = l
	refused, refusal := l.next(time.Now())
	require.ErrorIs(t, refusal, errBusy)
	l.remove(refused)
	require.True(t, q.crowded("final", closedAfter))
	l.remove(l.byArrival[0])
	require.False(t, q.crowded("final", closedAfter))
}

func TestALargeListedSegmentIsServedThoughItsViewersWaitForCPU(t *testing.T) {
	now := time.Now()
	for _, waited := range []time.Duration{2 * refuseAfter, time.Minute} {
		_, refusal := laneOf(crowd, now.Add(-waited)).next(now)
		require.NoError(t, refusal, "a listed segment got 503")
	}
}
