package recorder_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
)

func TestDeletingAClipOrAnOlderRecordingTakesNothingFromTheLiveOne(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.broadcast("a", 20*time.Second)
		time.Sleep(5 * time.Minute)
		older := w.recordings("a")[0]
		w.during(2*time.Minute, func() {
			for i := range uint32(8) {
				time.Sleep(13 * time.Second)
				liveEdge := older.entries[0]
				liveEdge.Position = w.listedCount("a") - 1
				require.NoError(t, w.nodes[i%2].Store.Delete(t.Context(), w.storeClip(i, liveEdge)))
			}
			for _, n := range w.nodes {
				require.NoError(t, n.Store.Delete(t.Context(), older.Ref))
			}
		})
		time.Sleep(2 * time.Minute)
		live := w.recordings("a")[1]
		require.Equal(t, older.Next, live.First())
		require.Equal(t, recording.Cursor{Position: w.listedCount("a")}, live.Next)
		require.Zero(t, live.LostGaps)
	})
}
