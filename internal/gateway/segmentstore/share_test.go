package segmentstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFillingStoreKeepsItsRoomForChannelsThatGoOnAsTheyWere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{cfg: Config{LimitBytes: 1000, Window: DefaultWindow}, cache: newCache(1000), usages: usages{byChannel: map[string]usage{}}}
		admits := func(channel string, bytes int) bool { return s.Admits(channel, bytes, 2*time.Second) }
		for range 10 {
			require.True(t, admits("steady", 10) && admits("grows", 10))
			for range 2 {
				require.True(t, admits("fast", 10), "while there is room")
			}
			time.Sleep(2 * time.Second)
		}
		s.cache.heldBytes.Store(600)
		require.False(t, admits("fast", 10))
		require.True(t, admits("new", 10))

		s.cache.heldBytes.Store(850)
		for range 10 {
			require.True(t, admits("steady", 10))
			require.False(t, admits("new", 10))
			require.False(t, admits("grows", 30))
			require.True(t, admits("grows", 10))
			time.Sleep(2 * time.Second)
		}
	})
}

func TestANewChannelLeavesRoomForAnOlderOneToGrowInto(t *testing.T) {
	for heldBytes, want := range map[int64]bool{20: true, 60: false} {
		synctest.Test(t, func(t *testing.T) {
			s := &Store{cfg: Config{LimitBytes: 1000, Window: DefaultWindow}, cache: newCache(1000), usages: usages{byChannel: map[string]usage{}}}
			require.True(t, s.Admits("older", 60, 2*time.Second))
			s.usages.held("older", heldBytes)
			s.cache.heldBytes.Store(200)
			time.Sleep(4 * time.Second)
			require.Equal(t, want, s.Admits("new", 10, 2*time.Second))
		})
	}
}
