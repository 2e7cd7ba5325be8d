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
		for _, connection := range []uint64{9, 8, 7, 1, 1, 2} {
			go func() { _ = q.wait(t.Context(), "news", connection, requestCost); served <- connection }()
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
			go func() { _ = q.wait(t.Context(), channel, uint64(i), requestCost); served <- channel }()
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
	require.ErrorIs(t, q.wait(ctx, "news", 1, time.Second), context.Canceled)
	q.round(time.Now(), requestCost)
	require.NoError(t, q.wait(ctx, "news", 2, requestCost))
}

func TestOnlyALargeAnswerToANewcomerIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := spentQueue()
		ask := func(bytes int) <-chan error {
			given, r := make(chan error, 1), httptest.NewRequestWithContext(q.Connected(t.Context(), false), http.MethodGet, "/", nil)
			go func() { given <- q.Turn(r, "news", bytes) }()
			synctest.Wait()
			return given
		}
		old, segment, playlist := ask(1<<20), ask(1<<20), ask(500)
		require.Zero(t, len(old)+len(segment)+len(playlist))
		time.Sleep(2 * holdFor)
		q.round(time.Now(), time.Second)
		require.Equal(t, []error{nil, errBusy, nil}, []error{<-old, <-segment, <-playlist})
	})
}

type endlessListener struct{ net.Listener }

func (endlessListener) Accept() (net.Conn, error) { return &net.TCPConn{}, nil }

func TestConnectionsAreAcceptedABatchAtATimeWhateverAnswersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := spentQueue()
		q.acceptCredit = 3 * connectionCost
		l := q.Listener(endlessListener{})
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
			for began.Add(1); ctx.Err() == nil && q.wait(ctx, "news", i, 10*requestCost) == nil; runtime.Gosched() {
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
