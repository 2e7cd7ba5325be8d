package ingest_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/proof"
)

func TestTheRestOfAStreamedUploadIsListedThoughItsOwnerFailsInMidFile(t *testing.T) {
	for _, kind := range []faultKind{pause, kill} {
		synctest.Test(t, func(t *testing.T) {
			n := newSimNetwork(t, 1)
			defer n.close()
			n.expectStatus(http.StatusOK, 0, 0)
			var background sync.WaitGroup
			background.Go(func() { time.Sleep(2700 * time.Millisecond); n.inflict(kind, 0, 2*time.Second) })
			data, g, w := piece(1, 8000), n.gateway(1), httptest.NewRecorder()
			body := &pacedReader{data, len(data)/80 + 1, 100 * time.Millisecond, time.Now()}
			g.serve(g.uploads, w, httptest.NewRequest(http.MethodPut, "/live/"+key+"/1.ts", body))
			background.Wait()
			assert.Regexp(t, "^LLL?g?LL$", n.listings(), "its owner %s: %s", kind, w.Body)
			assert.GreaterOrEqual(t, len(n.listings()), 5, "its owner %s", kind)
		})
	}
}

func TestTheRestOfALastFileThatBreaksOffIsAGap(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 8000))
		data := piece(1, 8000)
		start := &pacedReader{data[:len(data)/3], len(data)/80 + 1, 100 * time.Millisecond, time.Now()}
		u.request(http.MethodPut, "/live/"+key+"/1.ts", io.MultiReader(start, iotest.ErrReader(io.ErrUnexpectedEOF)))
		time.Sleep(5 * time.Second)
		u.okAs("index.m3u8", []byte("#EXTM3U\n0.ts\n1.ts\n#EXT-X-ENDLIST\n"))
		assert.Equal(t, []proof.Position{proof.Position(len(u.listed()) + 1)}, u.ends)
	})
}

func TestAClosingPlaylistThatWaitedForTheGroupIsNotRefusedForItsOwnLateFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		n.expectStatus(http.StatusOK, 0, 0)
		var background sync.WaitGroup
		background.Go(func() { n.inflict(cutFromLedger, 1, 2800*time.Millisecond) })
		background.Go(func() {
			time.Sleep(1500 * time.Millisecond)
			n.expectStatus(http.StatusOK, 0, 1)
			n.inflict(kill, 0, 10*time.Second)
		})
		synctest.Wait()
		g, w := n.gateway(1), httptest.NewRecorder()
		g.serve(g.uploads, w, httptest.NewRequest(http.MethodPut, "/live/"+key+"/index.m3u8", strings.NewReader("#EXTM3U\n2.ts\n#EXT-X-ENDLIST\n")))
		background.Wait()
		assert.Equal(t, http.StatusOK, w.Code, "%s", w.Body)
		assert.Equal(t, "LLg", n.listings())
	})
}
