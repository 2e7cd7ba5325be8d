package webhook_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/webhook"
)

func TestOnlySuccessApproves(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked webhook.Broadcast
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&asked))
		status, _ := strconv.Atoi(asked.Channel)
		w.Header().Set("Location", "/login")
		w.WriteHeader(status)
	}))
	ask := func(status string) (bool, error) {
		return webhook.Endpoint{URL: server.URL + "/secret"}.Approve(t.Context(), webhook.Broadcast{Channel: status})
	}
	for status, want := range map[string]bool{"200": true, "204": true, "403": false} {
		approved, err := ask(status)
		require.NoError(t, err)
		require.Equal(t, want, approved)
	}
	for _, status := range []string{"302", "500"} {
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
	got := make(chan []webhook.Event, 1)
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
	events := webhook.NewEvents(webhook.Endpoint{URL: server.URL}, "one")
	events.Gap("news", 0)
	events.LowFunds("acme", false)
	events.LowFunds("acme", false)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go events.Run(ctx)

	batch := <-got
	require.Len(t, batch, 2)
	require.Equal(t, "segment.gap/news/0", batch[0].ID)
	require.NotNil(t, batch[0].Position)
	require.Equal(t, "funds.low", batch[1].Type)
}
