package ingest_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/ingest"
)

func TestARefusedUploadersClosingPlaylistEndsNothing(t *testing.T) {
	for _, name := range []string{"other0.ts", "0.ts"} {
		withUploads(t, func(u *uploads) {
			u.send(0, 1)
			assert.Equal(u.t, http.StatusBadRequest, u.request(http.MethodPut, "/live/"+key+"/"+name, strings.NewReader("words")).Code)
			var closing sync.WaitGroup
			closing.Go(func() {
				w := u.request(http.MethodPut, "/live/"+key+"/other.m3u8", strings.NewReader(name+"\n#EXT-X-ENDLIST\n"))
				assert.Equal(u.t, http.StatusConflict, w.Code)
			})
			time.Sleep(500 * time.Millisecond)
			u.send(2, 3)
			closing.Wait()
			assert.Empty(u.t, u.ends)
		})
	}
}

func TestAStalledUploadDoesNotHoldBackTheRest(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.send(0, 0)
		data := piece(1, 2000)
		rest, feed := io.Pipe()
		var stalled sync.WaitGroup
		stalled.Go(func() {
			assert.Equal(u.t, http.StatusGone, u.request(http.MethodPut, "/live/"+key+"/1.ts", io.MultiReader(bytes.NewReader(data[:1000]), rest)).Code)
		})
		time.AfterFunc(20*time.Second, func() { _, _ = feed.Write(data[1000:]); feed.Close() })
		time.Sleep(2 * time.Second)
		sent := time.Now()
		u.ok(2, piece(2, 2000))
		assert.Less(u.t, time.Since(sent), 2*time.Second)
		stalled.Wait()
		assert.Equal(u.t, []int{0, 2}, u.order())
	})
}

func TestFilesBehindARestartedEncodersFirstAreNoRetries(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.send(0, 8)
		u.ok(9, piece(9, 8000))
		var again sync.WaitGroup
		for seq := range 5 {
			again.Go(func() { u.ok(seq, piece(seq, 2000)) })
			time.Sleep(2 * time.Second)
		}
		again.Wait()
		assert.Equal(u.t, []int{0, 1, 2, 3, 4}, u.order()[13:])
	})
}

// A forgetful gateway's segments are listed, but it never hears so.
type forgetful struct{ member }

func (f forgetful) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if result, err := f.member.Submit(ctx, s); s.UploadPart().File.Number != 5 {
		return result, err
	}
	return ingest.Result{}, io.ErrClosedPipe
}

func TestAnUploadThatFailedHereAndIsListedEvenSoIsAnsweredAsListed(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.server = serve(forgetful{member{u.group, 1}})
		u.refused(5, http.StatusServiceUnavailable)
		u.send(6, 6)
		u.send(5, 5)
		assert.Equal(u.t, []int{5, 6}, u.order())
	})
}
