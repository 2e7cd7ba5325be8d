package webhook_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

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
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked webhook.Broadcast
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&asked))
		status, _ := strconv.Atoi(asked.Channel)
		w.Header().Set("Location", "/login")
		w.WriteHeader(status)
	}))
	ask := func(status string) (bool, error) {
		return endpoint(t, server.URL+"/secret").Approve(t.Context(), webhook.Broadcast{Channel: status})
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
	server.Close()
	_, err := ask("200")
	require.Error(t, err)
	require.NotContains(t, err.Error(), "secret")
}

func TestEventsAreRetriedAndFundsMentionedOnce(t *testing.T) {
	var calls atomic.Int32
	got := make(chan []webhook.Event, 3)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		var batch []webhook.Event
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&batch))
		got <- batch
	}))
	defer server.Close()
	events := webhook.NewEvents(endpoint(t, server.URL), "one")
	events.Gap("news", 0)
	events.LowFunds("acme", false)
	events.LowFunds("acme", false)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go events.Run(ctx)

	all := append(<-got, <-got...)
	slices.SortFunc(all, func(a, b webhook.Event) int { return strings.Compare(b.ID, a.ID) })
	require.Len(t, all, 2)
	require.Equal(t, "segment.gap/news/0", all[0].ID)
	require.NotNil(t, all[0].Position)
	require.Equal(t, "funds.low", all[1].Type)
	require.EqualValues(t, 3, calls.Load())
}
