package ingest_test

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/publisher"
)

var errTooLate = errors.New("it cannot be made within its 6 s")

// A slowFleet is one worker that barely keeps up, and so has no room for a backlog. What it cannot make in time is a gap.
type slowFleet struct{ httppush.Gateway }

func (f slowFleet) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	result, err := f.Gateway.Submit(ctx, s)
	if errors.Is(err, errTooLate) {
		return ingest.Result{Gap: true, Cause: err.Error()}, nil
	}
	return result, err
}

// withOneSlowWorker requires each listing to come within 6 s of its segment's true arrival.
func withOneSlowWorker(t *testing.T, p *pipeline, came func(submitted) time.Time) {
	const each = 1900 * time.Millisecond
	worker := make(chan struct{}, 1)
	p.submit = func(s submitted) error {
		worker <- struct{}{}
		defer func() { <-worker }()
		if time.Since(s.Ingested)+each >= deadlines.Gap {
			return errTooLate
		}
		time.Sleep(each)
		assert.Less(t, time.Since(came(s)), deadlines.Gap+100*time.Millisecond, "position %d was listed late", s.Source.Position)
		return nil
	}
}

func (k *keeper) frames() (frames int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.kept {
		frames += int(s.Source.Frames)
	}
	return frames
}

func TestARecordedStreamsBacklogIsListedInTimeOrKept(t *testing.T) {
	for _, stall := range []time.Duration{8 * time.Second, 16 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p, k, began := new(pipeline), new(keeper), time.Now()
			stream, came := stalling(5800*time.Millisecond, stall)
			withOneSlowWorker(t, p, func(s submitted) time.Time {
				return came(time.UnixMilli(int64(s.Source.Time) + int64(s.Source.DurationMs)).Sub(began))
			})
			server := ingest.NewServer(slowFleet{p})
			server.Keeper = k
			_ = publisher.ServePipe(t.Context(), server, key, stream) // Its error would only name the gaps.
			time.Sleep(time.Minute)
			t.Logf("a stall of %s: %d frames were kept", stall, k.frames())
			require.Equal(t, 1200, p.frames()+k.frames())
			require.Less(t, time.Duration(k.frames())*frameTime, stall, "more was lost than the stall held up")
		})
	}
}

func TestARecordedUploadersBacklogIsListedInTimeOrKept(t *testing.T) {
	withUploads(t, func(u *uploads) {
		k, server := new(keeper), ingest.NewServer(slowFleet{member{u.group, 1}})
		server.Keeper = k
		u.server = serveAt(server, member{u.group, 1})
		u.ok(0, piece(0, 2000))
		time.Sleep(16 * time.Second)
		came := time.Now()
		withOneSlowWorker(t, u.pipeline, func(submitted) time.Time { return came })
		var requests sync.WaitGroup
		for number := 1; number <= 8; number++ {
			requests.Go(func() {
				assert.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, u.put(number, piece(number, 2000)).Code)
			})
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
		time.Sleep(time.Minute)
		t.Logf("%d frames were kept", k.frames())
		require.Equal(t, 9*60, u.frames()+k.frames())
	})
}
