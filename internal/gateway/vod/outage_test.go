package vod

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
)

const missingSegment = "720p/999.ts"

// An outage is a gateway whose recorders are silent until it is over. They never have missingSegment.
type outage struct {
	Library
	t                             *testing.T
	id                            string
	registry                      fakeRegistry
	router                        *viewers.Router
	over, cutOff, cutOffFromOwner atomic.Bool
	calls                         atomic.Int64
}

func startOutage(t *testing.T, maxHeld int) *outage {
	o := &outage{t: t, id: recording.Begin(recording.Ref{Channel: news, Number: 1}, false).Manifest.ID}
	route := New(&o.registry, o, nil, budget.New(64<<20))
	route.Hold = HoldPolicy{MaxHeld: maxHeld, Healthy: func() bool { return !o.cutOff.Load() }}
	o.router = routerOf(route)
	return o
}

func (o *outage) File(ctx context.Context, r library.FileRequest, _ func(int) error) (library.File, error) {
	o.calls.Add(1)
	for !o.over.Load() || r.Name == missingSegment {
		if !pace.Sleep(ctx, 100*time.Millisecond) {
			return library.File{}, library.ErrUnavailable
		}
	}
	return library.File{Body: []byte(r.Name)}, nil
}

func (o *outage) CutOff(context.Context, string) bool { return o.cutOffFromOwner.Load() }

// ask returns where the answer's status will be. That is 0 while the request is held.
func (o *outage) ask(file string, prefer ...string) *atomic.Int64 {
	request, status := httptest.NewRequestWithContext(o.t.Context(), http.MethodGet, "/vod/"+o.id+"/"+file, nil), new(atomic.Int64)
	request.Header.Set("Prefer", strings.Join(prefer, ","))
	go func() {
		response := httptest.NewRecorder()
		o.router.ServeHTTP(response, request)
		status.Store(int64(response.Code))
	}()
	return status
}

func TestPlaylistsAndSegmentsWaitOutAnOutageAndShareOneProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOutage(t, 300)
		var held []*atomic.Int64
		for range 100 {
			held = append(held, o.ask("index.m3u8"), o.ask("720p.m3u8"), o.ask("720p/1.ts"))
		}
		time.Sleep(time.Minute)
		require.Less(t, o.calls.Load(), int64(len(held)+12))
		oneTooMany := o.ask("720p.m3u8")
		time.Sleep(answerLimit + time.Second)
		require.EqualValues(t, 503, oneTooMany.Load())

		o.over.Store(true)
		time.Sleep(time.Second)
		for _, status := range held {
			require.EqualValues(t, 200, status.Load())
		}
	})
}

func TestWhatIsNotHeldThroughAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOutage(t, 10)
		manifest, fromCache, playlist := o.ask("manifest"), o.ask("720p.m3u8", "wait=6"), o.ask("720p.m3u8")
		time.Sleep(answerLimit + time.Millisecond)
		require.EqualValues(t, 503, manifest.Load(), "our own player tries again by itself")
		require.EqualValues(t, 503, fromCache.Load())
		require.Zero(t, playlist.Load())

		o.cutOff.Store(true)
		time.Sleep(answerLimit + time.Second)
		require.EqualValues(t, 503, playlist.Load(), "another gateway would do better")

		o.cutOff.Store(false)
		o.over.Store(true)
		missing := o.ask(missingSegment)
		time.Sleep(2*answerLimit + time.Second)
		require.EqualValues(t, 503, missing.Load())
	})
}

func TestATakedownReachesAHeldRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOutage(t, 10)
		playlist := o.ask("720p.m3u8")
		time.Sleep(time.Minute)
		o.registry.suspended.Store(true)
		o.over.Store(true)
		time.Sleep(time.Second)
		require.EqualValues(t, 404, playlist.Load())
	})
}

func TestAGatewayThatAloneCannotReachTheRecorderLetsItsViewersGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOutage(t, 10)
		o.cutOffFromOwner.Store(true)
		playlist := o.ask("720p.m3u8")
		time.Sleep(2*answerLimit + time.Second)
		require.EqualValues(t, 503, playlist.Load())
	})
}
