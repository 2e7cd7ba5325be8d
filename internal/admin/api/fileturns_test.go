package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/stretchr/testify/require"
)

func TestOnlyAFewPicturesAreInMemoryAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := http.NewServeMux()
		s := &Server{config: Config{Tokens: Tokens(t.TempDir())}, metrics: newMetrics(), api: humago.New(mux, huma.DefaultConfig("", ""))}
		var read, done atomic.Int64
		finish := make(chan struct{})
		route(s, call{"put", "PUT /v1/{name}", ScopeRead, "", 0}, func(context.Context, Token, *slateImage) (string, error) {
			read.Add(1)
			<-finish
			return "", nil
		})
		for i, account := range []string{"a", "b", "c", "d", "e"} {
			token, err := s.config.Tokens.Create(Token{Name: account, Account: account, Scopes: []string{ScopeRead}})
			require.NoError(t, err)
			for range 20 {
				go func() {
					w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/v1/news", strings.NewReader("picture"))
					r.Header.Set("Authorization", "Bearer "+token.Secret)
					if mux.ServeHTTP(w, r); w.Code == http.StatusOK {
						done.Add(1)
					}
				}()
			}
			synctest.Wait()
			require.EqualValues(t, min(filesPerAccount*(i+1), allFiles), read.Load())
		}
		close(finish)
		synctest.Wait()
		require.EqualValues(t, 100, done.Load())
	})
}
