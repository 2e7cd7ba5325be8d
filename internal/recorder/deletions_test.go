package recorder_test

import (
	"path/filepath"
	"slices"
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

func TestRecordersKeepNothingOfALiveRecordingThatIsErasedWithItsChannel(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.broadcast("a", 36*time.Second)
		owner, _ := w.owner()
		require.NoError(t, owner.Store.Delete(t.Context(), refOf("a", 1)))
		time.Sleep(10 * time.Second)
		require.NoError(t, owner.Store.Forget(t.Context(), refOf("a", 1)))
		for _, n := range w.nodes {
			files, _ := filepath.Glob(filepath.Join(n.disk, "index", "*", "*"))
			require.Empty(t, slices.Concat(files, n.spooled()))
		}
		time.Sleep(5 * time.Minute)
		require.Equal(t, []string{labelKey}, w.keys(), "it is written again, as gaps")
	})
}
