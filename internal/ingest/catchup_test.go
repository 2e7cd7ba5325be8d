package ingest_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestUploadsAfterALongStallKeepTheirOwnSixSecondsAndGoThreeAtATime(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.send(0, 1)
		var working atomic.Int32
		u.submit = func(submitted) error {
			assert.LessOrEqual(u.t, working.Add(1), int32(3))
			time.Sleep(1600 * time.Millisecond)
			working.Add(-1)
			return nil
		}
		time.Sleep(18 * time.Second)
		came := time.Now()
		var requests sync.WaitGroup
		for number := 2; number < 11; number++ {
			requests.Go(func() { u.ok(number, piece(number, 2000)) })
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
		assert.Less(u.t, time.Since(came), 6*time.Second, "the backlog was listed late")
		for _, s := range u.listed() {
			assert.Less(u.t, s.Ingested.Sub(came), 100*time.Millisecond, "the 6 s of position %d began late", s.Source.Position)
		}
	})
}
