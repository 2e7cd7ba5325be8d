package recorder_test

import (
	"context"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

// late reads channel "a"'s late recordings from the store, oldest first.
func (w *world) late() (all []recorded) {
	store := w.store.direct()
	for ref, err := range store.LateRecordings(context.Background(), refOf("a", 0).Channel) {
		require.NoError(w.t, err)
		all = slices.Insert(all, 0, w.read(store, ref))
	}
	return all
}

// copiesInStore counts, for each segment that the world has listed of channel "a", the recordings that have it.
func (w *world) copiesInStore() map[proof.Position]int {
	byProof, copies := map[proof.Hash]int{}, map[proof.Position]int{}
	for _, r := range slices.Concat(w.recordings("a"), w.late()) {
		for _, e := range r.entries {
			byProof[e.Listing.Proof]++
		}
	}
	w.with(func() {
		for _, l := range w.channel("a").history {
			if !l.entry.Gap() {
				copies[l.Position] = byProof[l.entry.Proof]
			}
		}
	})
	return copies
}

func (w *world) requireEachStoredOnce() {
	for position, copies := range w.copiesInStore() {
		require.Equal(w.t, 1, copies, "recordings with position %d", position)
	}
}

func (w *world) requireAllSettled() {
	w.requireEachStoredOnce()
	for _, n := range w.nodes {
		require.Empty(w.t, n.spooled())
	}
}

// loseSite has a broadcast's last minute wait on both recorders' disks, and then their machines and their ledger stop.
func (w *world) loseSite(storedFor time.Duration) {
	w.broadcast("a", storedFor)
	w.store.set(storeFault{down: true})
	w.broadcast("a", time.Minute)
	time.Sleep(time.Second)
	w.stopLedger()
	for _, n := range w.nodes {
		n.kill()
	}
	w.store.set(storeFault{})
}

// join starts a lost cell's recorders in its heir, with their disks.
func (w *world) join(lost *world) {
	for _, n := range lost.nodes {
		n.w = w
		n.start()
	}
}

func TestWhatALostCellsRecordersBringBackIsStoredOnce(t *testing.T) {
	for name, c := range map[string]struct {
		storedFor, away time.Duration
		late            int
	}{
		"in their recording, if they are soon back": {30 * time.Second, 20 * time.Second, 0},
		"in a late recording, if it has closed":     {30 * time.Second, 10 * time.Minute, 1},
		"in a late recording, if it never began":    {0, 30 * time.Second, 1},
	} {
		for clock, age := range map[string]time.Duration{"an earlier clock": time.Minute, "a later clock": 5 * time.Hour} {
			t.Run(name+", with "+clock, func(t *testing.T) {
				inWorld(t, 2, func(t *testing.T, w *world) {
					heir := w.addCell(age)
					w.loseSite(c.storedFor)
					heir.inherit()
					heir.during(2*time.Minute, func() {
						time.Sleep(c.away)
						heir.join(w)
					})
					time.Sleep(2 * time.Minute)
					w.requireAllSettled()
					heir.requireAllSettled()
					require.Equal(t, c.late, len(w.late()))
					for _, r := range slices.Concat(w.recordings("a"), w.late()) {
						require.NotZero(t, heir.ready[r.Manifest.ID], "recording %x was not announced", r.Ref.Number)
					}
				})
			})
		}
	}
}

// outwait has the only recorder with two minutes of a broadcast stay away until the other has made them gaps. It returns that one, still stopped.
func (w *world) outwait() *node {
	away := w.nodes[1]
	w.during(10*time.Minute, func() {
		time.Sleep(20 * time.Second)
		w.store.set(storeFault{down: true})
		w.nodes[0].kill()
		time.Sleep(3 * time.Minute)
		w.nodes[0].start()
		away.kill()
		w.store.set(storeFault{})
	})
	time.Sleep(2 * time.Minute)
	require.Greater(w.t, w.recordings("a")[0].LostGaps, uint32(60))
	return away
}

func TestARecorderThatWasNotWaitedForStoresWhatBecameGaps(t *testing.T) {
	for name, fault := range map[string]storeFault{"in calm": {}, "in a store that fails by chance": {errors: 0.03}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				away := w.outwait()
				w.store.set(fault)
				away.start()
				time.Sleep(10 * time.Minute)
				w.store.set(storeFault{})
				time.Sleep(3 * time.Minute)
				w.requireAllSettled()
				require.Len(t, w.recordings("a"), 1)
			})
		})
	}
}

func TestALateRecordingWaitsOnTheDiskUntilTheUpgradeIsFinal(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.beforeFinalize.Store(true)
		away := w.outwait()
		away.start()
		time.Sleep(10 * time.Minute)
		away.shutDown()
		away.start()
		time.Sleep(time.Minute)
		require.Zero(t, len(w.late()))
		require.NotZero(t, away.Describe().SpooledBytes)
		w.beforeFinalize.Store(false)
		time.Sleep(time.Minute)
		w.requireAllSettled()
	})
}

func TestALateRecordingWhoseWriterDiesIsEnded(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		away := w.outwait()
		w.store.set(storeFault{delay: 5 * time.Second})
		away.start()
		for len(w.lateHeads()) == 0 {
			time.Sleep(time.Second)
		}
		away.kill()
		w.store.set(storeFault{})
		require.False(t, w.lateHeads()[0].Closed())
		time.Sleep(4 * time.Minute)
		require.NotZero(t, w.ready[w.lateHeads()[0].Manifest.ID])
		away.start()
		time.Sleep(time.Minute)
		w.requireAllSettled()
	})
}

func (w *world) lateHeads() (heads []*recording.Head) {
	store := w.store.direct()
	for ref, err := range store.LateRecordings(context.Background(), refOf("a", 0).Channel) {
		require.NoError(w.t, err)
		if head, err := store.Head(context.Background(), ref); err == nil {
			heads = append(heads, head)
		}
	}
	return heads
}

func TestWhatWasDeletedGetsNoLateRecording(t *testing.T) {
	for name, erase := range map[string]func(w *world, store *recording.Store) error{
		"its recording": func(w *world, store *recording.Store) error { return store.Delete(w.t.Context(), refOf("a", 1)) },
		"its recording, which is forgotten since": func(w *world, store *recording.Store) error {
			w.broadcast("a", 10*time.Second)
			time.Sleep(2 * time.Minute)
			return store.Forget(w.t.Context(), refOf("a", 1))
		},
		"its channel": func(w *world, _ *recording.Store) error { w.deleted.Store(true); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				away := w.outwait()
				require.NoError(t, erase(w, w.nodes[0].Store))
				away.start()
				time.Sleep(2 * time.Minute)
				require.Zero(t, len(w.late()))
				require.Empty(t, away.spooled())
			})
		})
	}
}

func TestALostCellsLastSegmentsAreErasedOnlyWithTheirOwnRecording(t *testing.T) {
	for name, c := range map[string]struct {
		after   time.Duration
		deleted uint32
		late    int
	}{"while it is open": {10 * time.Second, 1, 0}, "once it is cut off": {3 * time.Minute, 1, 0}, "not with the next": {3 * time.Minute, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				heir := w.addCell(time.Minute)
				w.loseSite(30 * time.Second)
				heir.inherit()
				heir.during(30*time.Second, func() {
					time.Sleep(c.after)
					require.NoError(t, heir.nodes[0].Store.Delete(t.Context(), refOf("a", c.deleted)))
				})
				heir.join(w)
				time.Sleep(2 * time.Minute)
				require.Equal(t, c.late, len(w.late()))
				require.Len(t, w.recordings("a"), 2)
				require.Empty(t, slices.Concat(w.nodes[0].spooled(), w.nodes[1].spooled()))
			})
		})
	}
}

func TestADeletedLateRecordingDoesNotComeBackWithAnotherDisk(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		away := w.outwait()
		require.NoError(t, os.CopyFS(away.disk+".old", os.DirFS(away.disk)))
		away.start()
		time.Sleep(time.Minute)
		require.NoError(t, away.Store.Delete(t.Context(), refOf("a", recording.FirstLate)))
		away.kill()
		away.wipe()
		require.NoError(t, os.Rename(away.disk+".old", away.disk))
		away.start()
		time.Sleep(time.Minute)
		require.Len(t, w.late(), 1)
		require.Empty(t, away.spooled())
	})
}

func TestASiteThatIsLostWholeInCalmLosesTwoSegmentsAtMost(t *testing.T) {
	if knownbug.Fails(t, "were only in memory") {
		return
	}
	inWorld(t, 2, func(t *testing.T, w *world) {
		heir := w.addCell(time.Minute)
		w.broadcast("a", 20*time.Second)
		time.Sleep(time.Second)
		w.stopLedger()
		for _, n := range w.nodes {
			n.kill()
		}
		heir.inherit()
		heir.join(w)
		time.Sleep(2 * time.Minute)
		lost := w.copiesInStore()
		maps.DeleteFunc(lost, func(_ proof.Position, copies int) bool { return copies > 0 })
		require.LessOrEqual(t, len(lost), 2, "the segments since the last pack were only in memory")
	})
}
