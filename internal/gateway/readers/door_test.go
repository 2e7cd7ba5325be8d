package readers

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A backlog stands for the kernel's queue. Its connections' requests have all come.
type backlog struct {
	net.Listener
	conns []net.Conn
}

func (b *backlog) Accept() (conn net.Conn, err error) {
	conn, b.conns = b.conns[0], b.conns[1:]
	return conn, nil
}

func (b *backlog) dial(t *testing.T, request string) net.Conn {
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
	b.conns = append(b.conns, ends[1])
	return ends[0]
}

func laneOf(segments int, since time.Time) *lane {
	l := &lane{ageLead: time.Hour}
	for i := range uint64(segments) {
		l.add(&turn{number: i, cost: 2 * largeCost, since: since})
	}
	return l
}

func TestOnlyACrowdIsRefusedEarly(t *testing.T) {
	now := time.Now()
	_, refusal := laneOf(crowd, now.Add(-2*crowdHold)).next(now)
	require.ErrorIs(t, refusal, errBusy)
	_, refusal = laneOf(crowd-1, now.Add(-2*crowdHold)).next(now)
	require.NoError(t, refusal)
}

func TestACrowdsNewcomersAreTurnedAwayAheadOfEverybodyElse(t *testing.T) {
	q, kernel := New(), &backlog{}
	q.acceptCredit = time.Hour
	long, never := time.Now().Add(-2*closedAfter), time.Now().Add(time.Hour)
	q.lanes = map[string]*lane{"final": laneOf(crowd, long), "": laneOf(crowd, long), "news": laneOf(crowd, never), "quiet": laneOf(crowd-1, long)}
	const rest = " HTTP/1.1\r\nHost: gateway\r\n\r\n"
	others := []string{
		"GET /hls/news/720p.m3u8" + rest, "GET /hls/quiet/720p.m3u8" + rest, "GET /hls/finals/720p.m3u8" + rest,
		"POST /live/final" + rest, "GET /hls/final", "PRI * HTTP/2.0\r\n", "",
	}
	var newcomers []net.Conn
	for _, request := range others {
		newcomers = append(newcomers, kernel.dial(t, "GET /hls/final/720p.m3u8"+rest))
		require.NoError(t, kernel.dial(t, request).Close())
	}
	l := q.Listener(kernel)
	for _, request := range others {
		conn, err := l.Accept()
		require.NoError(t, err)
		got := make([]byte, headBytes)
		n, _ := conn.Read(got)
		require.Equal(t, request, string(got[:n]))
	}
	for _, conn := range newcomers {
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		text, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, []any{http.StatusServiceUnavailable, "no-store", "*", errBusy.Error() + "\n"},
			[]any{answer.StatusCode, answer.Header.Get("Cache-Control"), answer.Header.Get("Access-Control-Allow-Origin"), string(text)})
	}
}

func TestNoNewcomerIsTurnedAwayFromACrowdWhoseAnswersAreAllSmall(t *testing.T) {
	q, long := New(), time.Now().Add(-2*holdFor)
	l := laneOf(2, long)
	for i := range uint64(crowd) {
		l.add(&turn{number: 2 + i, cost: requestCost, since: long})
	}
	q.lanes["final"] = l
	refused, refusal := l.next(time.Now())
	require.ErrorIs(t, refusal, errBusy)
	l.remove(refused)
	require.True(t, q.crowded([]byte("final")))
	l.remove(l.byArrival[0])
	require.False(t, q.crowded([]byte("final")))
}

// See journal/fetches-fail-in-a-starved-restart.md.
func TestALargeListedSegmentIsServedThoughItsViewersWaitForCPU(t *testing.T) {
	const symptom = "a listed segment got 503"
	if knownbug.Fails(t, symptom) {
		return
	}
	now := time.Now()
	_, refusal := laneOf(crowd, now.Add(-2*crowdHold)).next(now)
	require.NoError(t, refusal, symptom)
}
