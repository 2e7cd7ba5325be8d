package vod

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

var news = recordingtest.News

type fakeRegistry struct{ suspended, suspendedInCell, stale, onCellsLease, neverRecorded atomic.Bool }

func (*fakeRegistry) MayExist(_ context.Context, name string) bool { return name == news.Name }
func (*fakeRegistry) Want(string) func()                           { return func() {} }
func (f *fakeRegistry) Knows(string) bool                          { return !f.stale.Load() }
func (f *fakeRegistry) Suspended(string) bool                      { return f.suspended.Load() }

func (f *fakeRegistry) SuspendedInCell(string) bool { return f.suspendedInCell.Load() }

func (f *fakeRegistry) ReadAt() time.Time {
	if f.onCellsLease.Load() {
		return time.Time{}
	}
	return time.Now()
}

// Refresh learns of a suspension.
func (f *fakeRegistry) Refresh(context.Context) {
	f.suspended.Store(true)
	f.stale.Store(false)
}

func (f *fakeRegistry) Channel(string) *registry.Channel {
	if f.neverRecorded.Load() {
		return &registry.Channel{Account: news.Account, CreationID: news.CreationID}
	}
	return &registry.Channel{Account: news.Account, CreationID: news.CreationID, Settings: &pb.ChannelSettings{Recording: &pb.RecordingSettings{Automatic: new(true), SinceUnixMs: 1}}}
}

func recorderOf(t testing.TB, store *recording.Store, reader recording.Reader) http.Handler {
	l := recordingtest.NewLibrary(store, reader, nil)
	require.NoError(t, l.CacheTextsIn(t.TempDir()))
	return recordingtest.Handler(l, proof.RoleGateway)
}

type gateway struct {
	testing.TB
	url      string
	registry *fakeRegistry
}

func routerOf(route *Route) *viewers.Router {
	return &viewers.Router{
		Routes:    map[string]viewers.Route{"vod": route},
		Authorise: func(context.Context, viewers.Subject, string) (string, error) { return "", nil },
		Stamp:     func(string) viewers.Stamp { return viewers.Stamp{} },
		Turn:      func(*http.Request, string, int) error { return nil },
	}
}

func startGateway(t testing.TB, recorders ...http.Handler) gateway {
	g := gateway{TB: t, registry: new(fakeRegistry)}
	client := recordingtest.Serve(t, recorders...)
	route := New(g.registry, client, client, budget.New(64<<20))
	server := httptest.NewServer(routerOf(route))
	t.Cleanup(server.Close)
	g.url = server.URL + "/vod/"
	return g
}

func (g gateway) get(status int, path string) (string, *http.Response) {
	g.Helper()
	response, err := http.Get(g.url + path)
	require.NoError(g, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(g, err)
	require.Equal(g, status, response.StatusCode, "%s: %.200s", path, body)
	return string(body), response
}

func (g gateway) text(status int, path string) string {
	g.Helper()
	text, _ := g.get(status, path) //nolint:bodyclose // It is closed.
	return text
}

func TestACopyThatMayLackAResumptionOrANewRecordingCallsNeitherMissing(t *testing.T) {
	store := recordingtest.NewStore(t)
	g := startGateway(t, recorderOf(t, store, store))
	playlist := recordingtest.Begin(t, store, news, 1).Write("ss").Manifest.ID + "/index.m3u8"
	g.registry.neverRecorded.Store(true)
	g.text(404, playlist)
	g.registry.onCellsLease.Store(true)
	g.text(200, playlist)

	g.registry.suspended.Store(true)
	g.text(503, playlist)
	g.registry.suspendedInCell.Store(true)
	g.text(404, playlist)
}

func TestAPlaylistIsAnEventUntilItsRecordingIsReady(t *testing.T) {
	store := recordingtest.NewStore(t)
	g := startGateway(t, recorderOf(t, store, store))
	g.text(404, "news/current.json")
	w := recordingtest.Begin(t, store, news, 1).Write("ss")
	id := w.Manifest.ID
	require.JSONEq(t, `{"id": "`+id+`"}`, g.text(200, "news/current.json"))
	require.Contains(t, g.text(200, id+"/index.m3u8"), "RESOLUTION=1440x720")
	text, response := g.get(200, id+"/720p.m3u8") //nolint:bodyclose // It is closed.
	require.Contains(t, text, "#EXT-X-PLAYLIST-TYPE:EVENT\n")
	require.NotContains(t, text, "ENDLIST")
	require.True(t, response.Uncompressed)
	require.Equal(t, "Accept-Encoding", response.Header.Get("Vary"))
	require.Equal(t, "public, max-age=0, s-maxage=1", response.Header.Get("Cache-Control"))

	w.Write("s.")
	require.Equal(t, "720p of entry 2", g.text(200, id+"/"+recordingtest.SegmentFile("720p", 2)))
	require.Regexp(t, `(?s)TYPE:VOD\n.*ENDLIST\n$`, g.text(200, id+"/720p.m3u8"))
	g.text(404, "news/current.json")

	g.registry.stale.Store(true)
	for _, file := range []string{"index.m3u8", "720p.m3u8", "manifest", "0-3.page", "0.proof", recordingtest.SegmentFile("720p", 2)} {
		g.text(404, id+"/"+file)
	}
}

func TestARecordingThatBeginsWithGapsIsCurrentOnlyOnceItPlays(t *testing.T) {
	store := recordingtest.NewStore(t)
	g := startGateway(t, recorderOf(t, store, store))
	w := recordingtest.Begin(t, store, news, 1).Write("gl")
	require.Contains(t, g.text(404, "news/current.json"), "no video yet")

	id := w.Write("sg").Manifest.ID
	require.JSONEq(t, `{"id": "`+id+`"}`, g.text(200, "news/current.json"))
	g.text(200, id+"/index.m3u8")
	require.Contains(t, g.text(200, id+"/720p.m3u8"), recordingtest.SegmentFile("720p", 2))
}

func TestAPrivateRecordingNeedsATokenWhateverItsChannelIsNow(t *testing.T) {
	store := recordingtest.NewStore(t)
	g, w := startGateway(t, recorderOf(t, store, store)), recordingtest.Begin(t, store, news, 1)
	w.Private = true
	w.Write("s")
	g.text(403, "news/current.json")
	for _, file := range []string{"index.m3u8", "720p.m3u8", "manifest", "0-1.page", "0.proof", recordingtest.SegmentFile("720p", 0)} {
		g.text(403, w.Manifest.ID+"/"+file)
	}
}

// A failing recorder passes requests on until its trouble is set.
type failing struct {
	http.Handler
	trouble atomic.Pointer[http.HandlerFunc]
}

func (f *failing) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if trouble := f.trouble.Load(); trouble != nil {
		(*trouble)(w, r)
	} else {
		f.Handler.ServeHTTP(w, r)
	}
}

var troubles = map[string]http.HandlerFunc{
	"dead": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	"frozen": func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	},
	"killed while it answers": func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tombola-File", "{}")
		w.Header().Set("Content-Length", "15")
		_, _ = io.WriteString(w, "720p")
	},
	"of another release": http.NotFound,
}

func TestAnotherRecorderAnswersForOneThatFails(t *testing.T) {
	store := recordingtest.NewStore(t)
	id := recordingtest.Begin(t, store, news, 1).Write("ss.").Manifest.ID
	owner := &failing{Handler: recorderOf(t, store, store)}
	g := startGateway(t, owner, recorderOf(t, store, store))
	for name, trouble := range troubles {
		owner.trouble.Store(&trouble)
		require.Equal(t, "720p of entry 1", g.text(200, id+"/"+recordingtest.SegmentFile("720p", 1)), name)
	}
}

// A lagging recorder has an old head for its first few reads, and knows that it has yet to catch up.
type lagging struct {
	recordingtest.Owner
	old   *recording.Head
	reads atomic.Int32
}

func (l *lagging) Head(ctx context.Context, ref recording.Ref) (*recording.Head, error) {
	if l.reads.Add(1) <= 2 {
		return l.old, nil
	}
	return l.Owner.Head(ctx, ref)
}

func (l *lagging) MayShow(head *recording.Head) bool { return head != l.old }

func TestViewersWaitForARecorderThatIsBehindTheOneThatDied(t *testing.T) {
	store := recordingtest.NewStore(t)
	w := recordingtest.Begin(t, store, news, 1).Write("ss")
	stored := w.Head
	id, newest := w.Write("s").Manifest.ID, recordingtest.SegmentFile("720p", 2)
	for file, want := range map[string]string{"720p.m3u8": newest, newest: "720p of entry 2"} {
		for _, next := range []string{"the same gateway", "another gateway"} {
			owner, backup := &failing{Handler: recorderOf(t, store, store)}, recorderOf(t, store, &lagging{Owner: recordingtest.Owner{Reader: store}, old: stored})
			g := startGateway(t, owner, backup)
			require.Contains(t, g.text(200, id+"/720p.m3u8"), newest)
			if owner.trouble.Store(new(troubles["dead"])); next == "another gateway" {
				g = startGateway(t, owner, backup)
			}
			require.Contains(t, g.text(200, id+"/"+file), want, next)
		}
	}
}
