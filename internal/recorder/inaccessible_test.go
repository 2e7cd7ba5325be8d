package recorder_test

import (
	"errors"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// failReads makes the store fail every read of the packs that it has now.
func (w *world) failReads(failure error) (mend func()) {
	failing := map[string]error{}
	for _, key := range w.keys() {
		if strings.HasSuffix(key, ".pack") {
			failing[key] = failure
		}
	}
	w.store.set(storeFault{failingReads: &failing})
	return func() { w.store.set(storeFault{}) }
}

func TestAChannelIsRecordedThoughItsLastRecordingCannotBeRead(t *testing.T) {
	for name, failure := range map[string]error{"refused": fs.ErrPermission, "failing": errors.New("500"), "listed but missing": fs.ErrNotExist} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				w.broadcast("a", 20*time.Second)
				time.Sleep(10 * time.Minute)
				mend := w.failReads(failure)
				for _, n := range w.nodes {
					n.kill()
					n.wipe()
					n.start()
				}
				time.Sleep(2 * time.Minute)
				w.broadcast("a", 40*time.Second)
				time.Sleep(2 * time.Minute)
				second, err := w.store.direct().Head(t.Context(), refOf("a", 2))
				require.NoError(t, err, "the broadcast was not stored")
				require.True(t, second.Manifest.Ready)
				mend()
				w.requireWhole("a")
				require.Len(t, w.recordings("a"), 2)
			})
		})
	}
}

func TestALiveRecordingGoesOnThoughItsPacksCannotBeRead(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		var mend func()
		w.during(3*time.Minute, func() {
			time.Sleep(time.Minute)
			owner, _ := w.owner()
			owner.kill()
			mend = w.failReads(fs.ErrPermission)
		})
		time.Sleep(2 * time.Minute)
		for _, n := range w.nodes {
			if n.run != nil {
				require.Zero(t, n.Describe().BehindMs, "segments wait for the store")
			}
		}
		mend()
		w.requireWhole("a")
	})
}
