package peers

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// searchOf is that of a healthy gateway which has lost the ledger.
func searchOf(gateways int) *Search {
	return &Search{
		names: func() []string { return make([]string, gateways) }, inTouch: func(string) bool { return false },
		pacer: rate.NewLimiter(asksPerSecond, asksPerSecond), running: map[string]*sharedSearch{},
	}
}

func TestReadsThatAreOnlyLateAskFewOfManyGateways(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // On several threads, two simulated timers that fire at once can crash the race detector.
	// Ten viewers a second ask for what nobody has seen, and the ledger answers each after so long.
	const viewers, gateways = 30, 149
	for name, c := range map[string]struct {
		inTouch, spent bool
		answerAfter    time.Duration
		least, most    int
	}{
		"a late ledger":                   {inTouch: true, answerAfter: 400 * time.Millisecond, least: viewers * askedPeers, most: viewers * askedPeers},
		"a starved ledger":                {inTouch: true, answerAfter: 1500 * time.Millisecond, least: 1500, most: 2800},
		"a lost ledger":                   {answerAfter: 400 * time.Millisecond, least: 1500, most: 2200},
		"a starved ledger, and no budget": {inTouch: true, spent: true, answerAfter: 1500 * time.Millisecond, least: viewers, most: 400},
		"a late ledger, and no budget":    {inTouch: true, spent: true, answerAfter: 400 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := searchOf(gateways)
			if s.inTouch = func(string) bool { return c.inTouch }; c.spent {
				s.extra = extra.NewBudget()
				s.extra.SpendPart(extra.Move, 64)
			}
			var asked atomic.Int64
			s.forward = func(string, *http.Request) (*http.Response, error) {
				asked.Add(1)
				time.Sleep(5 * time.Millisecond)
				return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
			}
			for i := range viewers {
				ctx, cancel := context.WithTimeout(t.Context(), c.answerAfter)
				defer cancel()
				go s.Seen(ctx, fmt.Sprint("channel-", i), playview.Cursor{})
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(searchLimit)
			require.True(t, c.least <= int(asked.Load()) && int(asked.Load()) <= c.most, "%s: %d questions", name, asked.Load())
			s.mu.Lock()
			defer s.mu.Unlock()
			require.Empty(t, s.running)
		})
	}
}

func TestASearchGoesOnWhileAnyViewerWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := searchOf(1)
		s.forward = func(_ string, r *http.Request) (*http.Response, error) {
			time.Sleep(time.Second)
			answer := httptest.NewRecorder()
			answer.Header().Set(currentHeader, "1")
			_, _ = answer.Write(new(playview.View).Since(playview.Cursor{}))
			return answer.Result(), r.Context().Err()
		}
		impatient, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		go s.Seen(impatient, "c", playview.Cursor{})
		synctest.Wait()
		view, _ := s.Seen(t.Context(), "c", playview.Cursor{})
		require.NotNil(t, view)
	})
}

func TestASearchTakesNoViewOfAnotherLedger(t *testing.T) {
	for epoch, taken := range map[string]bool{"7": true, "0": false, "": true} {
		s := searchOf(1)
		s.restoreEpoch = 7
		s.forward = func(string, *http.Request) (*http.Response, error) {
			answer := httptest.NewRecorder()
			answer.Header().Set(epochHeader, epoch)
			answer.Header().Set(currentHeader, "1")
			_, err := answer.Write(new(playview.View).Since(playview.Cursor{}))
			return answer.Result(), err
		}
		view, _ := s.Seen(t.Context(), "c", playview.Cursor{})
		require.Equal(t, taken, view != nil, epoch)
	}
}

func TestASearchOfManySlowGatewaysEndsBeforeItsViewerLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gateways = 35
		s := searchOf(gateways)
		var asked atomic.Int32
		s.forward = func(string, *http.Request) (*http.Response, error) {
			time.Sleep(400 * time.Millisecond)
			answer := httptest.NewRecorder()
			if answer.Header().Set(currentHeader, "1"); asked.Add(1) < gateways {
				answer.WriteHeader(http.StatusNoContent)
				return answer.Result(), nil
			}
			_, err := answer.Write(new(playview.View).Since(playview.Cursor{}))
			return answer.Result(), err
		}
		began := time.Now()
		view, _ := s.Seen(t.Context(), "c", playview.Cursor{})
		require.NotNil(t, view)
		require.Less(t, time.Since(began), time.Second)
	})
}
