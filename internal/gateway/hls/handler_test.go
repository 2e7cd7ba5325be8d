package hls

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func requireRefused(t *testing.T, status int, w *httptest.ResponseRecorder, what ...any) {
	t.Helper()
	require.Equal(t, status, w.Code, what...)
	require.Equal(t, "no-store", w.Header().Get("Cache-Control"), what...)
	require.Equal(t, "*", w.Header().Get("Access-Control-Allow-Origin"), what...)
}

func requireCacheable(t *testing.T, status int, w *httptest.ResponseRecorder, what ...any) {
	t.Helper()
	require.Equal(t, status, w.Code, what...)
	require.Equal(t, "public, max-age=1", w.Header().Get("Cache-Control"), what...)
	require.Equal(t, "*", w.Header().Get("Access-Control-Allow-Origin"), what...)
}

func TestOnlyRefusalsOfAWholeChannelOrOfNoFileAreCacheable(t *testing.T) {
	o := newOrigin()
	requireCacheable(t, 404, o.get("index.m3u8"), "before the first broadcast")
	o.show(playview.View{First: 10, Entries: o.entries(10, 3)})
	for _, file := range []string{"", "1080p.m3u8", "1080p.m3u8?_HLS_msn=13", "-1.proof", "720p/10-00.ts", "720p/10-gap.ts"} {
		requireCacheable(t, 404, o.get(file), file)
	}
	for file, status := range map[string]int{
		"9.proof":                               404,
		"13.proof":                              404,
		segmentPath(13, "720p"):                 404,
		"720p.m3u8?_HLS_msn=15":                 400,
		"720p.m3u8?_HLS_msn=soon":               400,
		"720p.m3u8?_HLS_part=1":                 400,
		"480p" + segmentPath(10, "720p")[4:]:    404,
		"720p/11" + segmentPath(10, "720p")[7:]: 404,
	} {
		requireRefused(t, status, o.get(file), file)
	}
	requireRefused(t, 405, o.do(http.MethodPut, "index.m3u8"))

	w, reads := httptest.NewRecorder(), o.reads
	o.handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/hls/made-up/index.m3u8", nil))
	requireCacheable(t, 404, w)
	require.Equal(t, reads, o.reads)
}

func TestAGatewayThatIsNotCurrentServesNoPlaylist(t *testing.T) {
	o := newOrigin()
	o.show(playview.View{Entries: o.entries(0, 3)})
	require.Equal(t, 200, o.get("720p.m3u8").Code)

	o.err = errors.New("no leader")
	for _, file := range []string{"index.m3u8", "720p.m3u8", "720p.m3u8?_HLS_msn=1", "720p.m3u8?_HLS_msn=9", "3.proof"} {
		requireRefused(t, 503, o.get(file), file)
	}
	require.Equal(t, 200, o.get(segmentPath(2, "720p")).Code, "what was listed stays true")
}

func TestBlockingReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries := o.entries(0, 5)
		after := func(d time.Duration, view playview.View, file string) *httptest.ResponseRecorder {
			start := time.Now()
			time.AfterFunc(d, func() { o.show(view) })
			w := o.get(file)
			require.Equal(t, d, time.Since(start), file)
			return w
		}
		o.show(playview.View{})
		require.Contains(t, after(time.Second, playview.View{Entries: entries[:1]}, "index.m3u8").Body.String(), "720p.m3u8")

		reads := o.reads
		w := after(2*time.Second, playview.View{Entries: entries[:3]}, "720p.m3u8?cdn=%zz&_HLS_msn=2")
		require.Contains(t, w.Body.String(), segmentPath(2, "720p"))
		require.Equal(t, "public, max-age=6", w.Header().Get("Cache-Control"))
		require.Equal(t, reads+1, o.reads)

		requireCacheable(t, 503, after(6*time.Second, playview.View{Entries: entries[:3]}, "720p.m3u8?_HLS_msn=4"), "the channel is late")
		synctest.Wait()

		fail := func(err error) { o.mu.Lock(); o.err = err; o.mu.Unlock() }
		time.AfterFunc(time.Second, func() { fail(errors.New("no leader")) })
		requireRefused(t, 503, o.get("720p.m3u8?_HLS_msn=4"), "the gateway is out of touch")
		fail(nil)

		// The handler last saw three entries, by which 6 would be too far ahead.
		o.show(playview.View{Entries: entries})
		w = after(time.Second, playview.View{Entries: entries, Ended: true}, "720p.m3u8?_HLS_msn=6")
		require.Contains(t, w.Body.String(), "#EXT-X-ENDLIST")
		require.Equal(t, "public, max-age=1", w.Header().Get("Cache-Control"), "another broadcast may follow")
		require.Equal(t, 200, o.get("720p.m3u8?_HLS_msn=999").Code, "an ended playlist ignores the directive")
	})
}

func TestSegmentsOutliveTheirListing(t *testing.T) {
	o := newOrigin()
	entries := o.entries(0, 4)
	o.show(playview.View{First: 2, Removed: entries[1:2], Entries: entries[2:]})
	require.Equal(t, content(1, "360p"), o.get(segmentPath(1, "360p")).Body.Bytes())
	o.restart()
	require.Equal(t, content(1, "proof"), o.get("1.proof").Body.Bytes())
	requireRefused(t, 404, o.get("0.proof"))

	clear(o.blobs)
	requireRefused(t, 404, o.get("1.proof"))
	requireRefused(t, 503, o.get("2.proof"), "a listed segment is never said not to exist")
}

func TestSegmentHeaders(t *testing.T) {
	o := newOrigin()
	o.show(playview.View{Entries: o.entries(0, 1)})
	path, data := segmentPath(0, "720p"), content(0, "720p")

	var head *httptest.ResponseRecorder
	synctest.Test(t, func(t *testing.T) { // Its clock stands still at the start of 2000.
		head = o.do(http.MethodHead, path)
		require.Equal(t, o.get(path).Header(), head.Header())
	})
	require.Zero(t, head.Body.Len())
	require.Equal(t, "Sat, 01 Jan 2000 00:01:00 GMT", head.Header().Get("Expires"))
	require.Equal(t, fmt.Sprint(len(data)), head.Header().Get("Content-Length"))
	require.Equal(t, "video/mp2t", head.Header().Get("Content-Type"))
	require.Contains(t, head.Header().Get("Cache-Control"), "immutable")

	part := o.get(path, "Range", "bytes=188-375")
	require.Equal(t, 206, part.Code)
	require.Equal(t, data[188:376], part.Body.Bytes())
	require.Equal(t, 304, o.get(path, "If-None-Match", head.Header().Get("Etag")).Code)
	beyond := o.get(path, "Range", "bytes=999999-")
	require.Equal(t, 416, beyond.Code)
	require.Empty(t, beyond.Header().Get("Cache-Control")+beyond.Header().Get("Expires"))

	preflight := o.do(http.MethodOptions, path, "Access-Control-Request-Headers", "range")
	require.Equal(t, 204, preflight.Code)
	require.Equal(t, "*", preflight.Header().Get("Access-Control-Allow-Headers"))
}

func TestUnreadChannelsAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c pages
		view := new(playview.View)
		c.of("unread", view, 0)
		for range 2 {
			time.Sleep(generationAge + time.Second)
			c.of("read", view, 0)
		}
		require.Nil(t, c.last("unread"))
		require.NotNil(t, c.last("read"))
	})
}

func TestAnAnswerThatGetsNoTurnIsRefusedAndNotCached(t *testing.T) {
	o := newOrigin()
	o.show(playview.View{Entries: o.entries(0, 1)})
	o.busy = true
	w := o.get(segmentPath(0, "720p"))
	requireRefused(t, 503, w)
	require.Contains(t, w.Body.String(), "more viewers than CPU")
	require.Empty(t, w.Header().Get("Etag")+w.Header().Get("Content-Length"))
	require.Zero(t, o.lent)
}

func TestAStoppedChannelsReadersNeitherHangUpNorSpin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		answers := func(status int, after time.Duration, file string) {
			t.Helper()
			start := time.Now()
			require.Equal(t, status, o.get(file).Code)
			require.Equal(t, after, time.Since(start))
		}
		answers(404, 0, "720p.m3u8")
		answers(404, briefLimit, "720p.m3u8?_HLS_msn=0")

		entries := o.entries(0, 3)
		o.show(playview.View{Entries: entries[:2]})
		answers(503, blockLimit, "720p.m3u8?_HLS_msn=2")
		time.Sleep(time.Millisecond)
		o.show(playview.View{First: 1, Entries: entries[1:2]}) // An entry's leaving is no sign of life.
		for range 50 {
			answers(503, 2*time.Second, "720p.m3u8?_HLS_msn=2")
		}
		answers(503, briefPartLimit, "720p"+lowLatencySuffix+".m3u8?_HLS_msn=2&_HLS_part=0")
		time.AfterFunc(briefLimit/2, func() { o.show(playview.View{First: 1, Entries: entries[1:]}) })
		answers(200, briefLimit/2, "720p.m3u8?_HLS_msn=2")
		answers(503, blockLimit, "720p.m3u8?_HLS_msn=3")
	})
}

func TestAViewerWhoHasLeftIsNotAnswered(t *testing.T) {
	o := newOrigin()
	o.show(playview.View{Entries: o.entries(0, 1)})
	ctx, leave := context.WithCancel(t.Context())
	leave()
	require.PanicsWithValue(t, http.ErrAbortHandler, func() {
		o.handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/hls/news/720p.m3u8?_HLS_msn=1", nil))
	})
}

func TestAViewerHoldsNoBytesWhileItWaitsForItsTurn(t *testing.T) {
	o := newOrigin()
	o.show(playview.View{Entries: o.entries(0, 1)})
	var asked []int
	o.handler.Turn = func(_ *http.Request, _ string, bytes int) error {
		require.Zero(t, o.lent)
		asked = append(asked, bytes)
		return nil
	}
	require.Equal(t, content(0, "720p"), o.get(segmentPath(0, "720p")).Body.Bytes())
	require.Equal(t, 200, o.do(http.MethodHead, segmentPath(0, "720p")).Code)
	require.Equal(t, 200, o.get("0.proof").Code)
	require.Equal(t, []int{len(content(0, "720p")), 0, proofBytes}, asked)
}
