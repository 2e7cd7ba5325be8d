package archive_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
)

// quorumOf has an archive of each name. A "slow" one takes a second, a "full" one fails, and a "hung" one never answers.
func quorumOf(t *testing.T, requests *atomic.Int64, names ...string) *archive.Quorum {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Requests outlast their callers.
	return archive.NewQuorum(func() []string { return names }, func(ctx context.Context, name string, _ *moneyv1.Mark) error {
		requests.Add(1)
		switch name[:4] {
		case "slow":
			time.Sleep(time.Second)
		case "full":
			return errors.New("no space left")
		case "hung":
			<-ctx.Done()
		}
		return ctx.Err()
	})
}

func TestAChangeIsConfirmedJustWhenMostArchivesHaveIt(t *testing.T) {
	for _, c := range []struct {
		names   []string
		takes   time.Duration
		failure string
	}{
		{[]string{"good"}, 0, ""},
		{[]string{"good1", "good2", "hung"}, 0, ""},
		{[]string{"good", "slow", "full"}, time.Second, ""},
		{[]string{"good1", "good2", "slow", "full"}, time.Second, ""},
		{[]string{"good", "full1", "full2"}, 0, "full1: no space left; full2: no space left"},
		{[]string{"good1", "good2", "full", "hung"}, 5 * time.Second, "hung: context deadline exceeded"},
	} {
		synctest.Test(t, func(t *testing.T) {
			q, began := quorumOf(t, new(atomic.Int64), c.names...), time.Now()
			err := q.Await(t.Context(), &moneyv1.Mark{Count: 7})
			require.Equal(t, c.takes, time.Since(began), c.names)
			if c.failure == "" {
				require.NoError(t, err, c.names)
				require.EqualValues(t, 7, q.Saved(), c.names)
			} else {
				require.ErrorContains(t, err, c.failure)
				require.Zero(t, q.Saved(), "no withdrawal may unlock")
			}
		})
	}
}

func TestManyCallersShareTheirRequestsForArchives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		q := quorumOf(t, &requests, "slow1", "slow2", "hung")
		var callers sync.WaitGroup
		for count := range uint64(1000) {
			callers.Go(func() {
				assert.NoError(t, q.Await(t.Context(), &moneyv1.Mark{Count: count + 1}))
				assert.Greater(t, q.Saved(), count)
			})
			synctest.Wait()
		}
		callers.Wait()
		require.EqualValues(t, 2+2+1, requests.Load())
	})
}
