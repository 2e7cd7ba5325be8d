package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/stretchr/testify/require"
)

func TestOneCustomersListsLeaveTheLedgerToOthers(t *testing.T) {
	listGreedily(t, true, http.StatusTooManyRequests)
}

func TestAListThatWaitsInAnOutageIsNotToldToAskForLess(t *testing.T) {
	listGreedily(t, false, http.StatusServiceUnavailable)
}

func listGreedily(t *testing.T, ledgerAnswers bool, refusal int) {
	synctest.Test(t, func(t *testing.T) {
		mux := http.NewServeMux()
		s := &Server{config: Config{Tokens: Tokens(t.TempDir())}, metrics: newMetrics(), api: humago.New(mux, huma.DefaultConfig("", ""))}
		s.ledgerAnswers = func(context.Context) bool { return ledgerAnswers }
		var running atomic.Int64
		finish := make(chan struct{})
		route(s, call{"listChannels", "GET /v1/channels", ScopeRead, "", 0}, func(context.Context, Token, *struct{}) (string, error) {
			running.Add(1)
			<-finish
			return "", nil
		})
		statuses := make(chan int, 200)
		list := func(name, account string, calls int) {
			token, err := s.config.Tokens.Create(Token{Name: name, Account: account, Scopes: []string{ScopeRead}})
			require.NoError(t, err)
			for range calls {
				go func() {
					w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/channels", nil)
					r.Header.Set("Authorization", "Bearer "+token.Secret)
					mux.ServeHTTP(w, r)
					statuses <- w.Code
				}()
			}
			synctest.Wait()
		}
		defer close(finish)
		list("greedy", "shop", 50)
		list("greedy-too", "shop", 50)
		require.EqualValues(t, 2, running.Load())
		list("other", "news", 1)
		list("staff", "", 5)
		require.EqualValues(t, 8, running.Load())
		for range 98 {
			require.Equal(t, refusal, <-statuses)
		}
	})
}
