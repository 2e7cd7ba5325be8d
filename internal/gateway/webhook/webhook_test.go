package webhook_test

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/webhook"
)

func endpoint(t *testing.T, url string) webhook.Endpoint {
	signer, err := webhook.NewSigner(strings.Repeat("A", 32))
	require.NoError(t, err)
	return webhook.Endpoint{URL: url, Signer: signer}
}

func TestOnlySuccessApproves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url := webhook.Serve(func(w http.ResponseWriter, r *http.Request) {
			var asked webhook.Broadcast
			assert.NoError(t, json.NewDecoder(r.Body).Decode(&asked))
			status, _ := strconv.Atoi(asked.Channel)
			w.Header().Set("Location", "/login")
			w.WriteHeader(status)
		})
		ask := func(status string) (bool, error) {
			return endpoint(t, url+"/secret").Approve(t.Context(), webhook.Broadcast{Channel: status})
		}
		for status, want := range map[string]bool{"200": true, "204": true, "403": false} {
			approved, err := ask(status)
			require.NoError(t, err)
			require.Equal(t, want, approved)
		}
		for _, status := range []string{"302", "429", "500"} {
			_, err := ask(status)
			require.ErrorContains(t, err, status)
		}
		url = "http://nobody"
		_, err := ask("200")
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
	})
}

func TestASilentServiceIsNamedAsSuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url := webhook.Serve(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		_, err := endpoint(t, url).Approve(t.Context(), webhook.Broadcast{})
		require.ErrorContains(t, err, "no answer in 2s")
	})
}
