package pushclient_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

func TestAForwarderPassesOnWhichPositionsItsBroadcastHasSkipped(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(push.HeaderClock, push.Reading{Run: "run", Since: time.Hour}.String())
		w.Header().Set(push.HeaderOutcome, string(push.Gap))
		w.Header().Set(push.HeaderCause, "overdue before "+r.Header.Get(push.HeaderOverdue))
		w.WriteHeader(http.StatusNoContent)
	}))
	defer gateway.Close()
	sender := pushclient.NewForwarder(gateway.Client(), "news", []pushclient.Target{{Base: gateway.URL}}, nil, nil)
	stream := segment.Whole([]byte("media"), segment.Trailer{Ingested: time.Now()})
	result, err := sender.Forward(t.Context(), ingest.Segment{Header: proof.Header{Broadcast: 2, Position: 34}, Stream: stream, Overdue: 34}, "")
	require.NoError(t, err)
	require.Equal(t, "overdue before 34", result.Cause)
}
