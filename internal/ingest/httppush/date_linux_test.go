package httppush_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

type gapReportingGateway struct {
	gateway
	firstFrames chan time.Time
}

func (g *gapReportingGateway) ReportGap(_ context.Context, s *ingest.Segment) {
	g.firstFrames <- s.Began
}

// The publisher sends one chunk and is gone, and the gateway reads that only after a stall.
func TestAHeaderWithoutOurClockIsDatedByTheKernel(t *testing.T) {
	tier.System(t)
	const stall = 1200 * time.Millisecond
	for name, clock := range map[string]string{"no date": "", "another process's": "earlier:5000"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := &gapReportingGateway{firstFrames: make(chan time.Time, 1)}
			handler := httppush.New(ingest.NewServer(g), g)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				for waited := time.Duration(0); waited < stall; waited, _ = connlimit.SinceLastByte(r) {
					time.Sleep(stall - waited)
				}
				handler.ServeHTTP(w, r)
			}))
			server.Listener = connlimit.New("test", 8).Listener(server.Listener, nil)
			connlimit.BoundRequests(server.Config)
			server.Start()
			defer server.Close()

			body := bytes.NewReader(slices.Concat(head(named), chunk(1, 33, "a")))
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+push.PathSegment, body)
			require.NoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer show.secret"}, push.HeaderClock: {clock}}
			response, err := server.Client().Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			assert.Equal(t, "unavailable", response.Header.Get(push.HeaderRefusal))
			require.Len(t, g.firstFrames, 1)
			assert.Greater(t, time.Since(<-g.firstFrames), stall)
		})
	}
}
