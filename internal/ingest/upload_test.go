package ingest_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/upload"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
)

type uploads struct {
	*pipeline
	group  *group
	t      *testing.T
	server *upload.Server
}

func withUploads(t *testing.T, test func(*uploads)) {
	synctest.Test(t, func(t *testing.T) {
		u := &uploads{pipeline: &pipeline{}, t: t}
		u.group = newGroup(u.pipeline)
		u.server = serve(member{u.group, 1})
		test(u)
		require.NoError(t, u.server.Drain(context.Background()))
	})
}

func (u *uploads) request(method, path string, body io.Reader, headers ...string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(method, path, body), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	routes(u.server).ServeHTTP(w, r)
	return w
}

func (u *uploads) put(seq int, data []byte, headers ...string) *httptest.ResponseRecorder {
	return u.request(http.MethodPut, fmt.Sprintf("/live/%s/%d.ts", key, seq), bytes.NewReader(data), headers...)
}

func (u *uploads) ok(seq int, data []byte) {
	w := u.put(seq, data)
	assert.Equal(u.t, http.StatusOK, w.Code, "%s", w.Body)
}

func (u *uploads) end(last int) {
	w := u.request(http.MethodPut, "/live/"+key+"/index.m3u8", strings.NewReader(fmt.Sprintf("#EXTM3U\r\nindex%d.ts\r\n#EXT-X-ENDLIST\r\n", last)))
	assert.Equal(u.t, http.StatusOK, w.Code)
}

// shape lists the durations, negative after a discontinuity. A playlist has one before each later broadcast.
func (u *uploads) shape() (durations []int) {
	listed := u.listed()
	for i, s := range listed {
		durations = append(durations, int(s.Source.DurationMs))
		if s.Source.Discontinuity || i > 0 && s.Source.Broadcast != listed[i-1].Source.Broadcast {
			durations[len(durations)-1] *= -1
		}
	}
	return durations
}

func TestAllOfAnUploadOfAnyLengthIsListedBeforeItsAnswer(t *testing.T) {
	for lengthMs, want := range map[int][]int{
		1000: {1000, 1000, 1000}, 2000: {2000, 2000, 2000}, 2400: {2400, 2400, 2400}, 3000: {2000, 1000, 2000, 1000, 2000, 1000},
		6000: {2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000},
	} {
		withUploads(t, func(u *uploads) {
			for seq := range 3 {
				u.ok(seq, piece(seq, lengthMs))
			}
			assert.Equal(u.t, want, u.shape(), "an upload's last segment does not wait for the next")
			u.end(2)
			assert.Equal(u.t, want, u.shape())
			assert.Equal(u.t, []proof.Position{proof.Position(len(want))}, u.ends)
		})
	}
}

func TestAnUploadAgesWhileItsBroadcastStarts(t *testing.T) {
	withUploads(t, func(u *uploads) {
		sent := time.Now()
		u.startTakes = 3 * time.Second
		u.ok(0, piece(0, 6000))
		var ingested []time.Duration
		for _, s := range u.listed() {
			ingested = append(ingested, s.Ingested.Sub(sent))
		}
		assert.Equal(u.t, []time.Duration{0, 2 * time.Second, 3 * time.Second}, ingested, "the last was still ahead of real time")
	})
}

func TestAnUploadsRenditionsComeBackAndARetryIsSafe(t *testing.T) {
	withUploads(t, func(u *uploads) {
		for _, try := range []struct {
			seq  int
			want string
		}{{0, "[0][1]"}, {1, "[2][3]"}, {0, "[0][1]"}, {1, "[2][3]"}, {2, "[4][5]"}} {
			w := u.put(try.seq, piece(try.seq, 3000), "Accept", "multipart/mixed", "Content-Duration", "3000")
			kind, parameters, err := mime.ParseMediaType(w.Header().Get("Content-Type"))
			require.NoError(u.t, err)
			require.Equal(u.t, "multipart/mixed", kind)
			parts := multipart.NewReader(w.Body, parameters["boundary"])
			_, _ = parts.NextPart()
			part, err := parts.NextPart()
			require.NoError(u.t, err)
			data, _ := io.ReadAll(part)
			assert.Equal(u.t, try.want, string(data))
			assert.Equal(u.t, "name", part.Header.Get("Rendition-Name"))
			assert.Equal(u.t, "6", part.Header.Get("Content-Length"))
			assert.Equal(u.t, fmt.Sprintf("name_%d.ts", try.seq), part.FileName())
		}
		assert.Equal(u.t, 3*90, u.frames())
	})
}

func TestUploadsThatOvertakeAreSorted(t *testing.T) {
	withUploads(t, func(u *uploads) {
		var all sync.WaitGroup
		all.Go(func() { u.end(4) })
		for _, seq := range []int{3, 1, 4, 0, 2} {
			time.Sleep(10 * time.Millisecond)
			all.Go(func() { u.ok(seq, piece(seq, 2000)) })
		}
		all.Wait()
		assert.Equal(u.t, []int{2000, 2000, 2000, 2000, 2000}, u.shape())
		assert.Equal(u.t, []proof.Position{5}, u.ends)
	})
}

func TestAMissingUploadOrARestartIsADiscontinuity(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(7, piece(7, 2000))
		u.ok(9, piece(9, 2000))
		u.ok(0, piece(0, 2000))
		u.ok(1, piece(1, 2000))
		assert.Equal(u.t, []int{2000, -2000, -2000, 2000}, u.shape())
	})
}

func TestAnUploaderThatGoesQuietLeavesItsPlaylistOpen(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 1000))
		time.Sleep(time.Minute)
		assert.Equal(u.t, []int{1000}, u.shape())
		u.ok(1, piece(1, 2000))
		assert.EqualValues(u.t, 2, u.listed()[1].Source.Broadcast)
		assert.Empty(u.t, u.ends)
	})
}

func TestLongUploadsInRealTimeAreOneBroadcast(t *testing.T) {
	withUploads(t, func(u *uploads) {
		for seq := range 3 {
			u.ok(seq, piece(seq, 30_000))
			time.Sleep(30 * time.Second)
		}
		assert.Equal(u.t, 3*900, u.frames())
		assert.EqualValues(u.t, 1, u.listed()[44].Source.Broadcast)
	})
}

func TestDrainLeavesThePlaylistOpenAndRefusesMore(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 3000))
		require.NoError(u.t, u.server.Drain(u.t.Context()))
		assert.Equal(u.t, []int{2000, 1000}, u.shape())
		assert.Equal(u.t, http.StatusServiceUnavailable, u.put(1, piece(1, 3000)).Code)
		assert.Empty(u.t, u.ends)
	})
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestABadUploadIsRefusedAndHarmsNothing(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 2000))
		good := func() io.Reader { return bytes.NewReader(piece(1, 2000)) }
		for _, bad := range []struct {
			path   string
			body   io.Reader
			status int
			words  string
		}{
			{"show.guess/1.ts", good(), http.StatusUnauthorized, "wrong stream key"},
			{key + "/1.mp4", good(), http.StatusBadRequest, "NUMBER.ts"},
			{key + "/1.ts", strings.NewReader("words"), http.StatusBadRequest, "not MPEG-TS"},
			{key + "/1.ts", nil, http.StatusBadRequest, "no video or audio"},
			{key + "/1.ts", io.MultiReader(good(), iotest.ErrReader(io.ErrUnexpectedEOF)), http.StatusBadRequest, "did not arrive"},
			{key + "/1.ts", endless{}, http.StatusRequestEntityTooLarge, "64 MiB"},
		} {
			w := u.request(http.MethodPut, "/live/"+bad.path, bad.body)
			assert.Equal(u.t, bad.status, w.Code)
			assert.Contains(u.t, w.Body.String(), bad.words)
		}
		u.ok(1, piece(1, 2000))
		assert.Equal(u.t, []int{2000, 2000}, u.shape())
	})
}

func TestARefusedUploadMayBeSentAgain(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 2000))
		u.submit = func(submitted) error { return ingest.ErrNoFunds }
		assert.Equal(u.t, http.StatusPaymentRequired, u.put(1, piece(1, 2000)).Code)
		u.submit = nil
		u.ok(1, piece(1, 2000))
		assert.Equal(u.t, 120, u.frames())
	})
}

func TestABadPushIsRefused(t *testing.T) {
	withUploads(t, func(u *uploads) {
		whole := func(channel string, size int) []byte {
			return push.AppendRecord(nil, &push.Trailer{Source: proof.Source{Channel: channel}}, make([]byte, size))
		}
		for _, bad := range []struct {
			bearer string
			body   []byte
			code   string
		}{
			{"show.guess", whole("show", 1), "unauthorized"}, {key, whole("other", 1), "unauthorized"},
			{key, []byte("some words"), "malformed"}, {key, whole("show", 0), "malformed"},
			{key, whole("show", proof.MaxSourceBytes+1), "too-large"},
			{key, whole("show", 1), "unavailable"}, // It has no reading of the gateway's clock.
		} {
			w := u.request(http.MethodPost, push.PathSegment, bytes.NewReader(bad.body), "Authorization", "Bearer "+bad.bearer)
			assert.Equal(u.t, bad.code, w.Header().Get(push.HeaderRefusal))
		}
		assert.Empty(u.t, u.listed())

		start := func() int {
			return u.request(http.MethodPost, push.PathStart, strings.NewReader(`{"nonce":"`+rand.Text()[:21]+`A=="}`), "Authorization", "Bearer "+key).Code
		}
		for range 20 {
			require.Equal(u.t, http.StatusOK, start())
		}
		assert.Equal(u.t, http.StatusTooManyRequests, start())
		time.Sleep(10 * time.Second)
		assert.Equal(u.t, http.StatusOK, start())
	})
}

func TestFFmpegUploadsHLS(t *testing.T) {
	t.Parallel()
	sample := samples.Named("long-gop.flv")
	path, parts := sample.Make(t)
	for _, options := range []string{"-method PUT -hls_list_size 1 -hls_flags delete_segments URL/index.m3u8", "-hls_time 1 URL/posted.m3u8"} {
		w := newWorld(t, &pipeline{})
		options = strings.Replace(options, "URL", w.http+"/live/"+key, 1)
		samples.FFmpeg(t, append([]string{"-i", path, "-c", "copy", "-f", "hls"}, strings.Fields(options)...)...)
		await(t, "the end", w.ended)
		requireWhole(t, sample, parts, w.listed())
	}
}

func TestOfTwoSendersOnOneKeyOneIsListedAndTheOtherRefused(t *testing.T) {
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		put := func(name string, seq int, data []byte, status int) {
			w := u.request(http.MethodPut, fmt.Sprintf("/live/%s/%s%d.ts", key, name, seq), bytes.NewReader(data))
			if assert.Equal(u.t, status, w.Code, "%s%d", name, seq); status != http.StatusOK {
				assert.Contains(u.t, w.Body.String(), "with no variants")
			}
		}
		for seq := range 5 {
			pair := []func(){
				func() { put("high/", seq, piece(seq, 2000), http.StatusOK) },
				func() { put("low/", seq, piece(100+seq, 2000), http.StatusConflict) },
			}
			for i := range pair { // They overtake each other.
				requests.Go(pair[(i+seq)%2])
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(2 * time.Second)
		}
		u.request(http.MethodPut, "/live/"+key+"/low/index.m3u8", strings.NewReader("4.ts\n#EXT-X-ENDLIST\n"))
		assert.Empty(u.t, u.ends)
		put("high/", 5, piece(5, 2000), http.StatusOK)
		requests.Wait()
		// An encoder that starts again under another name loses nothing.
		put("again", 0, piece(50, 2000), http.StatusOK)
		put("again", 1, piece(51, 2000), http.StatusOK)
		assert.Equal(u.t, []int{2000, 2000, 2000, 2000, 2000, 2000, -2000, 2000}, u.shape())
	})
}

func TestAnUploadThatIsRefusedForOverloadIsToldWhenToTryAgain(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 2000))
		u.refusal = fmt.Errorf("%w: the workers have too little CPU", ingest.ErrOverloaded)
		w := u.put(1, piece(1, 2000))
		assert.Equal(u.t, http.StatusServiceUnavailable, w.Code)
		assert.NotEmpty(u.t, w.Header().Get("Retry-After"))
	})
}
