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
	"github.com/tombola-live/tombola/internal/ingest/upload"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const noGatewayGotIt = "no gateway got the file, and ffmpeg does not send it again"

// A firstHop is a gateway of cell 0, whose playlist group refuses the channel "far". That is in cell 1 once it has moved.
type firstHop struct {
	ingest.Gateway
	*othercells.Proxy
	hasMoved *atomic.Bool
}

type movingView struct {
	view
	hasMoved *atomic.Bool
}

func (v movingView) FindElsewhere(_ context.Context, channel string) (uint32, bool) {
	return 1, channel == "far" && v.hasMoved.Load()
}

func (g firstHop) FindUploads(_ context.Context, key string) (string, error) {
	if g.hasMoved.Load() {
		return ingest.ChannelOf(key), nil
	}
	return "", nil
}

func (g firstHop) Authorize(_ context.Context, r ingest.Request) (string, error) {
	if g.hasMoved.Load() {
		return "", ingest.ErrOtherCell
	}
	return ingest.ChannelOf(r.StreamKey), nil
}

func (firstHop) CheckRoom(*proof.Header) error { return nil }

func (g firstHop) ClaimUploads(context.Context, string, playlist.UploadClaim) (*playlist.Uploads, error) {
	g.hasMoved.Store(true)
	return nil, playview.ErrMoved
}

// uploads returns the handler of a firstHop.
func (s *site) uploads(hasMoved bool) http.Handler {
	g := firstHop{hasMoved: new(atomic.Bool)}
	g.hasMoved.Store(hasMoved)
	g.Proxy = othercells.New(s.root.Key(), identity.Issue(s.root.Signer, proof.RoleGateway, "first"), movingView{view{site: s}, g.hasMoved}, s.memory, nil)
	uploads := upload.New(ingest.NewServer(g), g, "first", nil)
	uploads.Cells = g
	s.t.Cleanup(func() { _ = uploads.Drain(context.Background()) })
	return g.Handler(uploads)
}

// sendFile returns the answer to an upload.
func (s *site) sendFile(firstHop http.Handler) (status int, answer string) {
	front := httptest.NewServer(firstHop)
	defer front.Close()
	s.url = front.URL
	return s.call(http.MethodPut, "/live/far.secret/0.ts", strings.NewReader("video"))
}

func (s *site) requireFileArrives(firstHop http.Handler) (taker string) {
	status, answer := s.sendFile(firstHop)
	require.Equal(s.t, http.StatusOK, status, noGatewayGotIt)
	require.True(s.t, strings.HasSuffix(answer, "/0.ts video"), answer)
	return answer[:1]
}

// A gateway that freezes is given up after a second, with the same result for the request as this one's breaking off.
func TestAnUploadOutlastsTheGatewayOfAnotherCellThatItWasPassedTo(t *testing.T) {
	var hasFailed atomic.Bool
	s := newSite(t, false, func(name string, w http.ResponseWriter, r *http.Request) {
		if !hasFailed.Swap(true) {
			_, _ = r.Body.Read(make([]byte, 1))
			panic(http.ErrAbortHandler)
		}
		echo(name, w, r)
	})
	s.requireFileArrives(s.uploads(true))
}

func TestAnUploadFollowsAChannelThatMovesWhileItWaits(t *testing.T) {
	s := newSite(t, false, echo)
	s.requireFileArrives(s.uploads(false))
}

func TestUploadsLeaveAGatewayThatIsStoppingAndLoseNoFile(t *testing.T) {
	var stopping atomic.Value
	s := newSite(t, false, func(name string, w http.ResponseWriter, r *http.Request) {
		if name != stopping.Load() {
			echo(name, w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		ingest.WriteDeclined(w, ingest.ErrStopping, http.StatusMisdirectedRequest)
	})
	uploads := s.uploads(true)
	first := s.requireFileArrives(uploads)
	stopping.Store(first)
	require.NotEqual(t, first, s.requireFileArrives(uploads))
	stopping.Store("")
	require.NotEqual(t, first, s.requireFileArrives(uploads), "a channel keeps to one gateway")
}

func TestAnUploaderIsToldThatTheOtherCellHasNoRoom(t *testing.T) {
	s := newSite(t, false, func(_ string, w http.ResponseWriter, _ *http.Request) {
		ingest.WriteDeclined(w, ingest.ErrOverloaded, http.StatusMisdirectedRequest)
	})
	status, answer := s.sendFile(s.uploads(true))
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, answer, "overloaded")
}
