package ingest_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// This file has uploaders that reach the limit on speed.

func TestABacklogOfUploadsThatIsOverTheLimitOnSpeedCostsNoLiveFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog, live = 50, 12
		n := newSimNetwork(t, 1)
		defer n.close()
		var sending sync.WaitGroup
		for number := range backlog {
			sending.Go(func() { n.putAt(0, fmt.Sprint(number, ".ts"), number) })
			time.Sleep(time.Millisecond)
		}
		for number := backlog; number < backlog+live; number++ {
			time.Sleep(2 * time.Second)
			sending.Go(func() {
				if w := n.putAt(0, fmt.Sprint(number, ".ts"), number); number >= backlog+3 { // The workers are busy with the backlog until then.
					assert.Equal(t, http.StatusOK, w.Code, "upload %d: %s", number, w.Body)
				}
			})
		}
		sending.Wait()
		assert.Len(t, n.listings(), backlog+live)
	})
}

func TestAFilmThatIsUploadedThreeFilesAtATimeIsOnlySlowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		var sending sync.WaitGroup
		began, slots := time.Now(), make(chan struct{}, 3)
		for number := range 45 {
			slots <- struct{}{}
			sending.Go(func() { n.putAt(0, fmt.Sprint(number, ".ts"), number); <-slots })
			time.Sleep(time.Millisecond)
		}
		sending.Wait()
		assert.Greater(t, time.Since(began), 27*time.Second, "a file gave way, or the last 30 s would have taken so long")
	})
}
