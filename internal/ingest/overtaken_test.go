package ingest_test

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAnUploadAgesWhileItWaitsForASlowOneBeforeIt(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 2000))
		time.Sleep(2 * time.Second)
		var requests sync.WaitGroup
		body, line := io.Pipe()
		requests.Go(func() { assert.Equal(u.t, http.StatusOK, u.request(http.MethodPut, "/live/"+key+"/1.ts", body).Code) })
		requests.Go(func() {
			defer line.Close()
			slow := piece(1, 2000)
			for part := range slices.Chunk(slow, len(slow)/25+1) {
				time.Sleep(200 * time.Millisecond)
				_, _ = line.Write(part)
			}
		})
		time.Sleep(2 * time.Second)
		sent := time.Now()
		u.ok(2, piece(2, 2000))
		requests.Wait()
		assert.Equal(u.t, []int{2000, 2000, 2000}, u.shape())
		assert.WithinDuration(u.t, sent, u.listed()[2].Ingested, 0)
	})
}
