package readers

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// spentQueue has no credit, and gets rounds only from the test.
func spentQueue() *Queue {
	q := New()
	q.credit = 0
	return q
}

func TestTurnsGoToTheOldestConnectionsAndTheEarliestRequestsAlike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, served := spentQueue(), make(chan uint64, 1)
		for _, number := range []uint64{9, 8, 7, 1, 1, 2} {
			go func() { _ = q.wait(t.Context(), "news", connection{number: number}, requestCost); served <- number }()
			synctest.Wait()
		}
		for _, want := range []uint64{1, 9, 1, 8, 2, 7} {
			q.round(time.Now(), requestCost)
			require.Equal(t, want, <-served)
		}
	})
}

func TestOneChannelsCrowdDoesNotHoldUpAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, served := spentQueue(), make(chan string, 1)
		for i, channel := range []string{"final", "final", "final", "news", "final", "news"} {
			go func() {
				_ = q.wait(t.Context(), channel, connection{number: uint64(i)}, requestCost)
				served <- channel
			}()
			synctest.Wait()
		}
		for _, want := range []string{"final", "news", "final", "news", "final", "final"} {
			q.round(time.Now(), requestCost)
			require.Equal(t, want, <-served)
		}
		q.round(time.Now(), requestCost)
		require.Empty(t, q.lanes)
	})
}

func TestAViewerWhoLeavesTakesNoTurn(t *testing.T) {
	q := spentQueue()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, q.wait(ctx, "news", connection{number: 1}, time.Second), context.Canceled)
	q.round(time.Now(), requestCost)
	require.NoError(t, q.wait(ctx, "news", connection{number: 2}, requestCost))
}

// A viewer asks a queue for turns, as the handler does.
type viewer struct {
	host      byte
	tls       bool
	protocol  int
	wantBytes int
}

func (v viewer) ask(ctx context.Context, q *Queue) <-chan error {
	given := make(chan error, 1)
	r := httptest.NewRequestWithContext(q.Connected(ctx, (&caller{host: v.host}).RemoteAddr(), v.tls), http.MethodGet, "/", nil)
	r.ProtoMajor = v.protocol
	go func() { given <- q.Turn(r, "news", v.wantBytes) }()
	synctest.Wait()
	return given
}

func (v viewer) hangUp(t *testing.T, q *Queue, after time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), after)
	defer cancel()
	require.ErrorIs(t, <-v.ask(ctx, q), context.DeadlineExceeded)
}

func TestOnlyAViewerWhoWouldHangUpAndNeedAHandshakeIsRefused(t *testing.T) {
	const large, never = 1 << 20, 0
	secure := viewer{1, true, 1, large}
	for name, c := range map[string]struct {
		viewer
		hungUpAfter, ago time.Duration
		want             error
	}{
		"impatient":      {secure, 2 * time.Second, 0, errBusy},
		"patient":        {secure, never, 0, nil},
		"only left":      {secure, closedAfter / 2, 0, nil},
		"long ago":       {secure, 2 * time.Second, impatientFor, nil},
		"plain":          {viewer{1, false, 1, large}, 2 * time.Second, 0, nil},
		"over HTTP/2":    {viewer{1, true, 2, large}, 2 * time.Second, 0, nil},
		"a small answer": {viewer{1, true, 1, 500}, 2 * time.Second, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q, other := spentQueue(), viewer{2, true, 1, large}
				if other.hangUp(t, q, 2*time.Second); c.hungUpAfter != never {
					c.hangUp(t, q, c.hungUpAfter)
				}
				time.Sleep(c.ago)
				given := c.ask(t.Context(), q)
				for range 2 * crowd {
					other.ask(t.Context(), q)
				}
				time.Sleep(30 * time.Second)
				q.round(time.Now(), time.Hour)
				require.Equal(t, c.want, <-given)
			})
		})
	}
}

func TestAViewerThatAFullPortClosesIsNotTakenForImpatient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := spentQueue()
		ctx, cancel := context.WithTimeoutCause(t.Context(), 2*time.Second, connlimit.ErrEvicted)
		defer cancel()
		require.Error(t, <-viewer{1, true, 1, 1 << 20}.ask(ctx, q))
		require.False(t, q.impatient.has("127.0.0.1"))
	})
}

func TestAViewerWhoWaitsIsServedAmongEndlessRefusals(t *testing.T) {
	long := time.Now().Add(-2 * hangsUpAfter)
	l, waits := new(lane), &turn{connection: 1000, cost: 2 * largeCost, since: long}
	l.add(waits)
	for i := range uint64(3 * crowd) {
		l.add(&turn{number: 1 + i, cost: 2 * largeCost, since: long, refusable: true})
	}
	for range crowd {
		turn, refusal := l.next(time.Now())
		require.ErrorIs(t, refusal, errBusy)
		l.remove(turn)
	}
	turn, refusal := l.next(time.Now())
	require.NoError(t, refusal)
	require.Same(t, waits, turn)
}

func TestConnectionsAreAcceptedABatchAtATimeWhateverAnswersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := spentQueue()
		q.acceptCredit = 3 * connectionCost
		kernel := arrivals{conns: make(chan net.Conn, 10)}
		defer close(kernel.conns)
		for range cap(kernel.conns) {
			kernel.conns <- new(caller)
		}
		l := q.Listener(kernel, 1)
		var accepted atomic.Int32
		go func() {
			for range 10 {
				_, _ = l.Accept()
				accepted.Add(1)
			}
		}()
		synctest.Wait()
		require.EqualValues(t, 3, accepted.Load())
		q.round(time.Now(), 4*connectionCost)
		synctest.Wait()
		require.EqualValues(t, 6, accepted.Load())
		q.round(time.Now(), time.Hour)
	})
}

// A message through a pipe stands for a segment's step. It is timed in answers, which a busy machine does not change.
func TestOtherWorkWaitsForFewOfManyReaders(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const viewers, steps = 2000, 50
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer cancel()
	q := New()
	all.Go(func() { _ = q.Run(ctx) })
	var answers, began atomic.Int64
	for i := range uint64(viewers) {
		all.Go(func() {
			for began.Add(1); ctx.Err() == nil && q.wait(ctx, "news", connection{number: i}, 10*requestCost) == nil; runtime.Gosched() {
				answers.Add(1)
			}
		})
	}
	step, err := cores.NewEcho()
	require.NoError(t, err)
	defer step.Close()
	for began.Load() < viewers || answers.Load() < viewers {
		step.Wait()
	}
	before := answers.Load()
	for range steps {
		step.Wait()
	}
	require.Less(t, (answers.Load()-before)/steps, int64(viewers/20))
}
