package history

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestNewsThatNoNodeHasTakenOutlastsItsSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, file := nodes{"a": {Store: newStore(t)}, "b": {Store: newStore(t)}}, filepath.Join(t.TempDir(), "unsent")
		run := func(numbers ...uint64) *Sender {
			sender := new(Sender)
			sender.Resume(file)
			ctx, crash := context.WithTimeout(t.Context(), time.Minute)
			defer crash()
			for _, r := range finished(numbers...) {
				sender.Add(r)
			}
			sender.Run(ctx, all)
			require.NoError(t, sender.Keep())
			return sender
		}
		all["a"].down.Store(true)
		all["b"].down.Store(true)
		run(1)
		run(2)
		all["a"].down.Store(false)
		require.Empty(t, run(3).untaken)
		require.Len(t, summary(t, all["a"].Store, news, 0, 10, time.Now()), 3)
	})
}

func TestANodeThatWasAwayAnswersOnlyOnceItHasWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, away := nodes{"a": {Store: newStore(t)}}, newStore(t)
		var isCutOff atomic.Bool
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go away.Copy(ctx, Upkeep{Date: time.Now, Nodes: all, Peers: func() ([]string, bool) {
			if isCutOff.Load() {
				return nil, false
			}
			return []string{"a"}, true
		}})
		time.Sleep(time.Minute)
		isCutOff.Store(true)
		require.NoError(t, all["a"].Save(finished(1, 2), time.Now()))
		time.Sleep(time.Hour)
		_, err := away.List(news, 0, 10, time.Now())
		require.ErrorIs(t, err, ErrCopying)
		isCutOff.Store(false)
		time.Sleep(2 * time.Second)
		require.Len(t, summary(t, away, news, 0, 10, time.Now()), 2)
	})
}

func TestTheNewsOfManyGatewaysSharesAFewWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, writes := newStore(t), 0
		s.Added = func([]*pb.BroadcastRecord) { writes++ }
		var gateways sync.WaitGroup
		for number := range uint64(100) {
			gateways.Go(func() { assert.NoError(t, s.SaveWithOthers(finished(number+1), time.Now())) })
			time.Sleep(11 * time.Millisecond)
		}
		gateways.Wait()
		require.LessOrEqual(t, writes, 5)
		require.Empty(t, s.waiting)
	})
}
