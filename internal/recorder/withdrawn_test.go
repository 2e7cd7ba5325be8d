package recorder_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const withdrawnIsBack = "the withdrawn video is served again"

// putBackStoreFromBeforeAVerdict does so two hours after entry 3 was withdrawn from a recording, and from the clip that it returns.
func (w *world) putBackStoreFromBeforeAVerdict() (clip recording.Ref) {
	w.broadcast("a", 30*time.Second)
	time.Sleep(5 * time.Minute)
	wrong := w.recordings("a")[0].entries[3]
	clip, restore := w.storeClip(0, wrong), w.backUpStore()
	w.refute(1, wrong)
	time.Sleep(2 * time.Hour)
	require.Empty(w.t, w.Active(), "the ledger has forgotten it")
	restore()
	return clip
}

func TestWithdrawnVideoStaysOutOfAStoreThatIsPutBackHoursLater(t *testing.T) {
	for asked, name := range []string{"one recorder is asked", "the other is asked"} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				clip, n := w.putBackStoreFromBeforeAVerdict(), w.nodes[asked]
				n.kill()
				n.start()
				time.Sleep(5 * time.Second)
				require.Regexp(t, `(?s)720p/2-.*360p/3-.*720p/4-`, w.servedPlaylist(n), withdrawnIsBack)

				time.Sleep(5 * time.Minute)
				require.Equal(t, []proof.Withdrawn{{Entry: 3, Rendition: "720p"}}, w.recordings("a")[0].Manifest.Withdrawn)
				require.Equal(t, []proof.Withdrawn{{Rendition: "720p"}}, w.read(w.store.direct(), clip).Manifest.Withdrawn)
				require.Empty(t, n.Progress(), "the channel is forgotten")
			})
		})
	}
}

func TestWithdrawnVideoStaysOutThoughTheStoreIsPutBackAndTheRecordersDiskIsNew(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.putBackStoreFromBeforeAVerdict()
		n := w.nodes[0]
		n.kill()
		n.wipe()
		n.start()
		time.Sleep(5 * time.Second)
		require.NotContains(t, w.servedPlaylist(n), "720p/3-", withdrawnIsBack)
	})
}

func TestADeletedRecordingStaysGoneThoughTheStoreIsPutBack(t *testing.T) {
	const symptom = "the deleted recording is served again"
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.broadcast("a", 30*time.Second)
		time.Sleep(5 * time.Minute)
		restore := w.backUpStore()
		owner, _ := w.owner()
		require.NoError(t, owner.Store.Delete(t.Context(), refOf("a", 1)))
		time.Sleep(time.Hour)
		restore()
		require.NotContains(t, w.servedPlaylist(w.nodes[0]), "#EXTINF", symptom)
	})
}
