package othercells_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/othercells"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

const noGatewayGotIt = "no gateway got the file, and ffmpeg does not send it again"

func (s *site) requireFileArrives() {
	status, answer := s.call(http.MethodPut, "/live/far.secret/0.ts", strings.NewReader("video"))
	require.NotEqual(s.t, http.StatusServiceUnavailable, status, noGatewayGotIt)
	require.True(s.t, strings.HasSuffix(answer, "/0.ts video"), answer)
}

// A gateway that freezes is given up after a second, with the same result for the request as this one's breaking off.
func TestAnUploadOutlastsTheGatewayOfAnotherCellThatItWasPassedTo(t *testing.T) {
	if knownbug.Fails(t, noGatewayGotIt) {
		return
	}
	var hasFailed atomic.Bool
	newSite(t, false, func(name string, w http.ResponseWriter, r *http.Request) {
		if !hasFailed.Swap(true) {
			_, _ = r.Body.Read(make([]byte, 1))
			panic(http.ErrAbortHandler)
		}
		echo(name, w, r)
	}).requireFileArrives()
}

// A movingView has the channel in its own cell until it has moved.
type movingView struct {
	view
	hasMoved *atomic.Bool
}

func (v movingView) FindElsewhere(context.Context, string) (uint32, bool) {
	return 1, v.hasMoved.Load()
}

func TestAnUploadFollowsAChannelThatMovesWhileItWaits(t *testing.T) {
	if knownbug.Fails(t, noGatewayGotIt) {
		return
	}
	s := newSite(t, false, echo)
	registry := movingView{view{site: s}, new(atomic.Bool)}
	proxy := othercells.New(s.root.Key(), identity.Issue(s.root.Signer, proof.RoleGateway, "old"), registry, nil)
	old := httptest.NewServer(proxy.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Package upload reads ahead while the playlist group refuses the channel, and gives up once the registry shows the move.
		_, _ = io.Copy(io.Discard, r.Body)
		registry.hasMoved.Store(true)
		ingest.WriteRefusal(w, ingest.ErrOtherCell, r.URL.Path)
	})))
	defer old.Close()
	s.url = old.URL
	s.requireFileArrives()
}
