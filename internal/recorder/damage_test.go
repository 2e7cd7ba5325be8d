package recorder_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"

	"github.com/tombola-live/tombola/proof"
)

// keys are in order, so the newest recording's newest pack comes before other packs.
func (w *world) keys() (keys []string) {
	objects, _, err := w.store.bucket.ListPage(w.t.Context(), blob.FirstPageToken, 1000, nil)
	require.NoError(w.t, err)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

func (w *world) backUpStore() (restore func()) {
	ctx, bucket, backup := w.t.Context(), w.store.bucket, map[string][]byte{}
	for _, key := range w.keys() {
		backup[key], _ = bucket.ReadAll(ctx, key)
	}
	return func() {
		for _, key := range w.keys() {
			require.NoError(w.t, bucket.Delete(ctx, key))
		}
		for key, data := range backup {
			require.NoError(w.t, bucket.WriteAll(ctx, key, data, nil))
		}
	}
}

func (w *world) newestPack() string {
	return slices.DeleteFunc(w.keys(), func(key string) bool { return !strings.HasSuffix(key, ".pack") })[0]
}

func (w *world) damage(key string, change func([]byte) []byte) {
	data, err := w.store.bucket.ReadAll(w.t.Context(), key)
	require.NoError(w.t, err)
	require.NoError(w.t, w.store.bucket.WriteAll(w.t.Context(), key, change(data), nil))
}

func cutShort(pack []byte) []byte { return pack[:len(pack)-1] }

func TestAChannelIsRecordedPastADamagedPack(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"cut short": cutShort,
		"empty":     func([]byte) []byte { return nil },
		"zeroed":    func(pack []byte) []byte { return make([]byte, len(pack)) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				w.broadcast("a", 20*time.Second)
				w.requireWhole("a")
				w.damage(w.newestPack(), change)
				time.Sleep(30 * time.Second)
				w.broadcast("a", 20*time.Second)
				w.requireWhole("a")
				require.Len(t, w.recordings("a"), 2)
			})
		})
	}
}

func TestWhatALiveRecordingsDamagedPackHeldBecomesGaps(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.during(2*time.Minute, func() {
			time.Sleep(time.Minute)
			w.nodes[0].kill()
			w.damage(w.newestPack(), cutShort)
			w.nodes[0].start()
		})
		time.Sleep(75 * time.Second)
		lost, unseen := w.audit("a")
		require.InDelta(t, 5, len(lost), 1)
		require.Empty(t, unseen)
	})
}

func TestARecordingWhoseLastPackIsDamagedBecomesReadyAgain(t *testing.T) {
	for name, later := range map[string]time.Duration{"the newest": 0, "an older one": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w *world) {
				w.broadcast("a", 20*time.Second)
				w.requireWhole("a")
				last := w.newestPack()
				if later > 0 {
					w.broadcast("a", later)
				}
				time.Sleep(10 * time.Minute)
				w.damage(last, cutShort)
				w.read(w.nodes[0], refOf("a", 1))
				time.Sleep(5 * time.Second)
				r := w.recordings("a")[0]
				require.True(t, r.Manifest.Ready)
				require.EqualValues(t, 10, r.Manifest.Entries-r.LostGaps)
			})
		})
	}
}

func TestWhatAStoreThatComesBackOlderLacksBecomesGaps(t *testing.T) {
	for name, seconds := range map[string]struct{ untilCopy, untilSwap, outage time.Duration }{
		"on air":                           {15, 30, 0},
		"at the last pack":                 {15, 75, 0},
		"from before the recording":        {0, 45, 0},
		"from before it, after an outage":  {0, 25, 30},
		"from before it, at its last pack": {0, 90, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				var listedByThen proof.Position
				w.during(time.Minute, func() {
					time.Sleep(seconds.untilCopy * time.Second)
					restore := w.backUpStore()
					time.Sleep(seconds.untilSwap * time.Second)
					listedByThen = w.listedCount("a")
					w.store.set(storeFault{down: true})
					time.Sleep(seconds.outage * time.Second)
					restore()
					w.store.set(storeFault{})
				})
				time.Sleep(2 * time.Minute)
				lost, unseen := w.audit("a")
				require.Empty(t, unseen)
				require.NotEmpty(t, lost)
				require.Less(t, slices.Max(lost), listedByThen)
				require.InDelta(t, w.Date(), w.recordings("a")[0].Started, float64(time.Hour.Milliseconds()))
			})
		})
	}
}

func TestARecordingThatAnOlderStoreHasOpenEndsThoughTheNextHasBegun(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.broadcast("a", 16*time.Second)
		restore := w.backUpStore()
		w.broadcast("a", 16*time.Second)
		w.requireWhole("a")
		w.during(time.Minute, func() {
			time.Sleep(30 * time.Second)
			restore()
		})
		time.Sleep(2 * time.Minute)
		lost, unseen := w.audit("a")
		require.Empty(t, unseen)
		require.Subset(t, lost, []proof.Position{15, 17})
	})
}

func TestARecordingThatOpensWithLostSegmentsHasItsDate(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.nodes[0].kill()
		w.broadcast("a", 2*time.Minute)
		w.nodes[0].start()
		time.Sleep(75 * time.Second)
		require.InDelta(t, w.Date(), w.recordings("a")[0].Started, float64(time.Hour.Milliseconds()))
	})
}

func TestAnOlderStoreThatLacksTwoRecordingsGetsAllTheirGaps(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.broadcast("a", 16*time.Second)
		restore := w.backUpStore()
		for range 2 {
			w.broadcast("a", 16*time.Second)
			w.requireWhole("a")
		}
		w.during(time.Minute, func() {
			time.Sleep(30 * time.Second)
			restore()
		})
		time.Sleep(2 * time.Minute)
		lost, _ := w.audit("a")
		require.Subset(t, lost, []proof.Position{15, 23})
	})
}
