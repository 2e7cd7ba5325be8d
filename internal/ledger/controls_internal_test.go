package ledger

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

func TestAForwarderThatHasCaughtUpCopiesNothing(t *testing.T) {
	forwarder := &controlForwarder{control: func(string, playlist.ChannelControl) bool { return true }}
	for i := range 10_000 {
		forwarder.add(fmt.Sprint(i), 1, false)
	}
	go forwarder.run(t.Context())
	require.NoError(t, forwarder.await(t.Context(), ""))
	require.Zero(t, testing.AllocsPerRun(10, func() { forwarder.waiting(controlsAtOnce) }))
}

func TestAnOrderToEveryChannelOfALargeAccountFloodsNoPlaylistGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channels, commitTime = 30_000, 30 * time.Millisecond
		var mu sync.Mutex
		proposed, perPoll := map[string]time.Time{}, map[time.Time]int{}
		forwarder := &controlForwarder{control: func(channel string, _ playlist.ChannelControl) bool {
			mu.Lock()
			defer mu.Unlock()
			if proposed[channel].IsZero() {
				proposed[channel] = time.Now()
			}
			if time.Since(proposed[channel]) >= commitTime {
				return true
			}
			perPoll[time.Now()]++
			return false
		}}
		for i := range channels {
			forwarder.add(fmt.Sprint(i), 1, true)
		}
		began := time.Now()
		go forwarder.run(t.Context())
		forwarder.add("another", 1, false)
		require.NoError(t, forwarder.await(t.Context(), "another"))
		require.Less(t, time.Since(began), 2*commitTime, "one channel's order waits for no account's")

		require.NoError(t, forwarder.await(t.Context(), ""))
		mu.Lock()
		defer mu.Unlock()
		require.Len(t, proposed, channels+1)
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(perPoll))), 2*controlsAtOnce)
		require.Less(t, time.Since(began), 2*time.Second)
	})
}
