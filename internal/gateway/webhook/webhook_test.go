package webhook_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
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

func TestEventsAreRetriedAndFundsMentionedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		got := make(chan []webhook.Event, 3)
		url := webhook.Serve(func(w http.ResponseWriter, r *http.Request) {
			if calls.Add(1) == 1 {
				w.WriteHeader(http.StatusBadGateway)
				return
			}
			var batch []webhook.Event
			assert.NoError(t, json.NewDecoder(r.Body).Decode(&batch))
			got <- batch
		})
		events := webhook.NewEvents(endpoint(t, url), "one")
		events.Gap("news", 0)
		events.LowFunds("acme", false)
		events.LowFunds("acme", false)
		run(t, events)

		all := append(<-got, <-got...)
		slices.SortFunc(all, func(a, b webhook.Event) int { return strings.Compare(b.ID, a.ID) })
		require.Len(t, all, 2)
		require.Equal(t, "segment.gap/news/0", all[0].ID)
		require.NotNil(t, all[0].Position)
		require.Equal(t, "funds.low", all[1].Type)
		require.EqualValues(t, 3, calls.Load())
	})
}

func TestASilentServiceIsNamedAsSuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url := webhook.Serve(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		_, err := endpoint(t, url).Approve(t.Context(), webhook.Broadcast{})
		require.ErrorContains(t, err, "no answer in 2s")
	})
}
