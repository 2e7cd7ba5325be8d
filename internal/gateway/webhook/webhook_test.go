package webhook_test

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/webhook"
)

func endpoint(t *testing.T, url string) webhook.Endpoint {
	signer, err := webhook.NewSigner(strings.Repeat("A", 32))
	require.NoError(t, err)
	return webhook.Endpoint{URL: url, Signer: signer, Date: time.Now}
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
		ask := func(status string) error {
			return endpoint(t, url+"/secret").Approve(t.Context(), [16]byte{}, webhook.Broadcast{Channel: status})
		}
		for status, want := range map[string]error{"200": nil, "204": nil, "403": webhook.ErrRefused} {
			require.ErrorIs(t, ask(status), want)
		}
		require.ErrorContains(t, ask("404"), "refused this broadcast, with status 404")
		for _, status := range []string{"302", "429", "500"} {
			require.ErrorContains(t, ask(status), status)
			require.NotErrorIs(t, ask(status), webhook.ErrRefused)
		}
		url = "http://nobody"
		err := ask("200")
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
	})
}

func TestASilentServiceIsNamedAsSuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url := webhook.Serve(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		err := endpoint(t, url).Approve(t.Context(), [16]byte{}, webhook.Broadcast{})
		require.ErrorContains(t, err, "no answer in 2s")
	})
}

func TestARequestHasTheNetworksDateThoughTheGatewaysClockIsWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timestamps, date := make(chan string, 1), time.Unix(1_800_000_000, 0)
		e := endpoint(t, webhook.Serve(func(_ http.ResponseWriter, r *http.Request) { timestamps <- r.Header.Get("Webhook-Timestamp") }))
		e.Date = func() time.Time { return date }
		require.NoError(t, e.Approve(t.Context(), [16]byte{}, webhook.Broadcast{}))
		require.Equal(t, "1800000000", <-timestamps)
	})
}

func TestARetryOfAQuestionHasItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ids := make(chan string, 1)
		url := webhook.Serve(func(_ http.ResponseWriter, r *http.Request) { ids <- r.Header.Get("Webhook-Id") })
		ask := func(nonce byte, channel string) string {
			require.NoError(t, endpoint(t, url).Approve(t.Context(), [16]byte{nonce}, webhook.Broadcast{Channel: channel}))
			return <-ids
		}
		first := ask(1, "news")
		require.Equal(t, first, ask(1, "news"))
		require.NotContains(t, []string{ask(2, "news"), ask(1, "sport")}, first)
		unnumbered := ask(0, "news")
		require.NotEqual(t, unnumbered, ask(0, "news"))
	})
}
