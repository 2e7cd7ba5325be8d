package peers

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestASearchTakesNoViewOfAnotherLedger(t *testing.T) {
	for epoch, taken := range map[string]bool{"7": true, "0": false, "": true} {
		s := &Search{restoreEpoch: 7, names: func() []string { return []string{"other"} }, budget: rate.NewLimiter(rate.Inf, 1)}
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
		s := &Search{names: func() []string { return make([]string, gateways) }, budget: rate.NewLimiter(asksPerSecond, asksPerSecond)}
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
