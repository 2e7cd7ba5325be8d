package ingest_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
)

func TestAPunctualUploadKeepsItsDeadlineBehindALateOne(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 2000))
		time.Sleep(4 * time.Second)
		sent := time.Now()
		var punctual sync.WaitGroup
		punctual.Go(func() { u.ok(2, piece(2, 2000)) })
		time.Sleep(200 * time.Millisecond)
		u.ok(1, piece(1, 2000))
		punctual.Wait()
		assert.WithinDuration(u.t, sent, u.listed()[2].Ingested, 0, "its 6 s began after it arrived")
	})
}

func TestAPunctualUploadKeepsItsDeadlineBehindALateOneAtANewOwner(t *testing.T) {
	withUploads(t, func(u *uploads) {
		first := &uploads{t: u.t, server: serve(member{u.group, 2})}
		first.ok(0, piece(0, 2000))
		require.NoError(u.t, first.server.Drain(context.Background()))
		u.group.servers.Delete("g2")
		u.submit = func(submitted) error { time.Sleep(5 * time.Second); return nil }

		time.Sleep(3800 * time.Millisecond)
		var late sync.WaitGroup
		late.Go(func() { u.ok(1, piece(1, 2000)) })
		time.Sleep(200 * time.Millisecond)
		sent := time.Now()
		u.ok(2, piece(2, 2000))
		late.Wait()
		assert.WithinDuration(u.t, sent, u.listed()[2].Ingested, 0)
	})
}

// Workers are slow, so any wait for a turn would show.
func TestUploadsThatAreUpTo4SecondsLateHaveTheir6SecondsFromArrival(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withUploads(t, func(u *uploads) {
				random := rand.New(rand.NewPCG(seed, 0))
				u.submit = func(submitted) error { time.Sleep(3 * time.Second); return nil }
				var requests sync.WaitGroup
				arrived := make([]time.Time, 15)
				for seq := range arrived {
					arrived[seq] = time.Now()
					if seq > 0 && random.IntN(2) == 0 {
						arrived[seq] = time.Now().Add(time.Duration(random.Int64N(int64(4 * time.Second))))
					}
					requests.Go(func() {
						time.Sleep(time.Until(arrived[seq]))
						assert.Contains(u.t, []int{http.StatusOK, http.StatusGone}, u.put(seq, piece(seq, 2000)).Code)
					})
					time.Sleep(2 * time.Second)
				}
				requests.Wait()
				require.Greater(u.t, len(u.listed()), len(arrived)/2)
				for position, seq := range u.order() {
					assert.WithinDuration(u.t, arrived[seq], u.listed()[position].Ingested, 0, "upload %d", seq)
				}
			})
		})
	}
}

func TestABacklogThatArrivesOutOfOrderIsListedWholeByOneSlowWorker(t *testing.T) {
	withUploads(t, func(u *uploads) {
		worker := make(chan struct{}, 1)
		u.submit = func(s submitted) error {
			worker <- struct{}{}
			time.Sleep(1900 * time.Millisecond)
			<-worker
			assert.Less(u.t, time.Since(s.Ingested), deadlines.Gap, "position %d", s.Source.Position)
			return nil
		}
		u.ok(0, piece(0, 2000))
		time.Sleep(14 * time.Second)
		var requests sync.WaitGroup
		for _, seq := range []int{3, 1, 2, 5, 4, 8, 6, 7} {
			requests.Go(func() { u.ok(seq, piece(seq, 2000)) })
			time.Sleep(10 * time.Millisecond)
		}
		requests.Wait()
		assert.Equal(u.t, []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, u.order())
	})
}
