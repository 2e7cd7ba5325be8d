package recorder_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

func inWorld(t *testing.T, recorders int, test func(t *testing.T, w *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newWorld(t, recorders)) })
}

// during runs a broadcast of channel "a", and meanwhile does something else.
func (w *world) during(length time.Duration, meanwhile func()) {
	var onAir sync.WaitGroup
	defer onAir.Wait()
	onAir.Go(func() { w.broadcast("a", length) })
	meanwhile()
}

func (n *node) spooled() []string {
	files, _ := filepath.Glob(filepath.Join(n.disk, "spool", "*"))
	return files
}

func TestInCalmEachSegmentIsFetchedOnceAndStoredWithinFifteenSeconds(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w *world) {
		w.during(20*time.Minute, func() {
			for range 20 * 60 / 7 {
				time.Sleep(7 * time.Second)
				for _, n := range w.nodes {
					require.Empty(t, n.spooled())
					require.Less(t, n.Describe().BehindMs, uint64(15_000))
				}
			}
		})
		w.store.mu.Lock()
		reads, labelReads, uploads := w.store.reads, w.store.labelReads, w.store.uploads
		w.store.mu.Unlock()
		require.Less(t, reads, 2*(3*41+5)+3*uploads, "recorders only check each write, and sweep the store twice a minute each")
		require.Less(t, reads-labelReads-uploads, 3*41+5, "apart from the label and one listing for each write, they only sweep")
		w.requireWhole("a")
		time.Sleep(2 * time.Minute)
		for _, n := range w.nodes {
			require.Empty(t, n.Progress(), "a channel that is off air is forgotten")
			n.shutDown()
		}
		require.Equal(t, 3*(600-600/17), w.fetches)
		require.Zero(t, w.leaderEntries, "the ledger's leader hears of no channel")
		require.Len(t, w.store.written, w.store.uploads, "no write was in vain")
		maps.DeleteFunc(w.store.written, func(key string, _ time.Time) bool { return !strings.HasSuffix(key, ".pack") })
		times := slices.SortedFunc(maps.Values(w.store.written), time.Time.Compare)
		for i := range times[1:] {
			require.GreaterOrEqual(t, times[i+1].Sub(times[i]), 10*time.Second-100*time.Millisecond)
		}
		r := w.recordings("a")[0]
		require.Equal(t, ladder, r.Ladder)
		require.EqualValues(t, 20*60_000, r.DurationMs)
		require.Equal(t, r.DurationMs, r.Ended-r.Started)
		require.InDelta(t, times[len(times)-1].UnixMilli(), r.Written, 1000)
		require.Equal(t, map[string]int{r.Manifest.ID: 1}, w.ready)
	})
}

func TestABroadcastThatResumesWithinAMinuteContinuesItsRecording(t *testing.T) {
	for name, fault := range map[string]storeFault{"in calm": {}, "while the store is down": {down: true}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				w.store.set(fault)
				for _, pause := range []time.Duration{time.Minute, 65 * time.Second, 0} {
					w.broadcast("a", 20*time.Second)
					time.Sleep(pause)
				}
				w.store.set(storeFault{})
				time.Sleep(time.Minute)
				require.False(t, w.recordings("a")[1].Manifest.Ready)
				time.Sleep(7 * time.Second)
				all := w.recordings("a")
				require.True(t, all[1].Manifest.Ready)
				require.Equal(t, []int{2, 20, 10}, []int{len(all), len(all[0].entries), len(all[1].entries)})
				w.requireWhole("a")
			})
		})
	}
}

func TestBothDisksHoldTenMinutesOfOutageAndTheStoreIsNotHammered(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w *world) {
		w.during(12*time.Minute, func() {
			time.Sleep(30 * time.Second)
			owner, others := w.owner()
			w.store.set(storeFault{full: true})
			time.Sleep(10 * time.Minute)
			require.InDelta(t, 303, len(owner.spooled()), 5)
			require.InDelta(t, 303, len(others[0].spooled())+len(others[1].spooled()), 5)
			require.Less(t, w.store.uploads, 2*65+5)
			require.Equal(t, errDown.Error(), owner.Describe().StoreFailure)
			owner.kill()
			owner.wipe()
			owner.start()
			w.store.set(storeFault{})
			time.Sleep(40 * time.Second)
			for _, n := range w.nodes {
				require.Empty(t, n.spooled())
				require.Empty(t, n.Describe().StoreFailure)
			}
		})
		w.requireWhole("a")
	})
}

func TestARecorderThatHasTheOnlyCopyIsWaitedFor(t *testing.T) {
	for name, length := range map[string]time.Duration{"at the end": time.Minute, "in the middle": 4 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				w.during(length, func() {
					time.Sleep(20 * time.Second)
					w.store.set(storeFault{down: true})
					w.nodes[0].kill()
					time.Sleep(90 * time.Second)
					w.nodes[0].start()
					w.nodes[1].kill()
					w.store.set(storeFault{})
					time.Sleep(4 * time.Minute)
					w.nodes[1].start()
				})
				w.requireWhole("a")
				require.Len(t, w.recordings("a"), 1)
			})
		})
	}
}

func TestADamagedSpoolIsMadeUpForByTheOther(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.store.set(storeFault{down: true})
		w.broadcast("a", time.Minute)
		time.Sleep(time.Minute)
		for i, n := range w.nodes {
			n.kill()
			files := n.spooled()
			require.NoError(t, os.Truncate(files[i], 5))
			data, err := os.ReadFile(files[2+i])
			require.NoError(t, err)
			data[len(data)-1]++
			require.NoError(t, os.WriteFile(files[2+i], data, 0o600))
			n.start()
		}
		w.store.set(storeFault{})
		time.Sleep(time.Minute)
		w.requireWhole("a")
		require.Len(t, w.recordings("a"), 1)
	})
}

func TestWhatTheSpoolLosesIsFetchedAgainWhileGatewaysHaveIt(t *testing.T) {
	inWorld(t, 1, func(_ *testing.T, w *world) {
		w.store.set(storeFault{down: true})
		w.broadcast("a", 10*time.Second)
		time.Sleep(time.Second)
		w.stopLedger()
		time.Sleep(time.Minute)
		w.nodes[0].wipe()
		w.store.set(storeFault{})
		time.Sleep(time.Minute)
		w.startLedger()
		w.requireWhole("a")
	})
}

func TestWithNoDiskMemoryHoldsWhatItCanAndTheRestIsAGap(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		n := w.nodes[0]
		n.wipe()
		require.NoError(t, os.WriteFile(n.disk, nil, 0o600))
		w.store.set(storeFault{down: true})
		w.during(7*time.Minute, func() {
			time.Sleep(6 * time.Minute)
			require.Contains(t, n.Describe().DiskFailure, "not a directory")
			w.store.set(storeFault{})
		})
		time.Sleep(75 * time.Second)
		lost, unseen := w.audit("a")
		require.Empty(t, unseen)
		require.InDelta(t, 115, uint64(lost[0]), 10)
		require.Less(t, lost[len(lost)-1], proof.Position(180))
		require.Empty(t, n.Describe().DiskFailure)
	})
}

func TestALoneRecorderLosesNothingByARestart(t *testing.T) {
	inWorld(t, 1, func(_ *testing.T, w *world) {
		w.during(2*time.Minute, func() {
			time.Sleep(41 * time.Second)
			w.nodes[0].shutDown()
			time.Sleep(25 * time.Second)
			w.nodes[0].start()
		})
		w.requireWhole("a")
	})
}

func TestWhatNoRecorderSawIsAGapAtTheStartTheMiddleOrTheEnd(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.during(5*time.Minute, func() {
			for _, down := range []time.Duration{time.Minute, 2 * time.Minute, 10 * time.Minute} {
				w.nodes[0].kill()
				time.Sleep(down)
				w.nodes[0].start()
				time.Sleep(30 * time.Second)
			}
		})
		lost, unseen := w.audit("a")
		require.Empty(t, unseen)
		require.Subset(t, lost, []proof.Position{0, 60, 149})
		all := w.recordings("a")
		require.Len(t, all, 1)
		require.Len(t, all[0].entries, 150)
		require.EqualValues(t, len(lost), all[0].LostGaps)
		require.NotZero(t, w.nodes[0].Describe().LostLately)
	})
}

func TestABroadcastThatNoRecorderSawIsARecordingOfGaps(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.broadcast("seen", 20*time.Second)
		w.requireWhole("seen")
		w.nodes[0].kill()
		w.broadcast("a", 20*time.Second)
		time.Sleep(10 * time.Minute)
		w.stopLedger()
		w.startLedger()
		w.nodes[0].start()
		w.requireWhole("seen")
		lost, _ := w.audit("a")
		require.Len(t, lost, 10)
	})
}

func TestADeadRecorderIsNotWaitedForOnceAllThatItHeldIsStored(t *testing.T) {
	inWorld(t, 2, func(_ *testing.T, w *world) {
		w.store.set(storeFault{down: true})
		w.broadcast("a", time.Minute)
		w.nodes[0].kill()
		w.store.set(storeFault{})
		w.requireWhole("a")
		w.broadcast("a", 10*time.Second)
		w.requireWhole("a")
	})
}

func TestARecordingSpansARestoreThatUsesPositionsAgain(t *testing.T) {
	for name, fault := range map[string]storeFault{"in calm": {}, "while the store is down": {down: true}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				w.store.set(fault)
				w.broadcast("a", 2*time.Minute)
				time.Sleep(time.Second)
				w.stopLedger()
				time.Sleep(3 * time.Minute)
				w.restore(80 * time.Second)
				w.startLedger()
				w.broadcast("a", time.Minute)
				w.store.set(storeFault{})
				w.requireWhole("a")
				all := w.recordings("a")
				require.Len(t, all, 1)
				require.Len(t, all[0].entries, 60+1+30)
				require.Equal(t, proof.GapLost, all[0].entries[60].Gap)
				require.EqualValues(t, 20, all[0].entries[61].Position)
			})
		})
	}
}

func TestNothingIsRecordedOrMissedWhileRecordingIsOff(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.setRecording("a", false)
		w.during(8*time.Minute, func() {
			time.Sleep(time.Second)
			for _, off := range []time.Duration{time.Minute, 10 * time.Second, 3 * time.Minute} {
				time.Sleep(off)
				w.setRecording("a", true)
				time.Sleep(time.Minute)
				w.setRecording("a", false)
			}
		})
		w.requireWhole("a")
		require.Len(t, w.recordings("a"), 3)
	})
}

func TestWhatWasListedJustBeforeRecordingWasTurnedOffIsRecordedOrAGap(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		unseenFor := func(name string, length, after time.Duration) {
			w.broadcast(name, 20*time.Second)
			w.nodes[0].shutDown()
			w.broadcast(name, length)
			w.setRecording(name, false)
			w.broadcast(name, after)
			w.nodes[0].start()
		}
		unseenFor("a", 10*time.Second, 10*time.Second)
		w.requireWhole("a")
		unseenFor("b", 10*time.Second, time.Minute)
		time.Sleep(75 * time.Second)
		lost, unseen := w.audit("b")
		require.Subset(t, lost, []proof.Position{10, 14})
		require.Empty(t, unseen)
	})
}

func TestOnlyTheChosenRenditionsAreFetched(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.recordOnly("a", "360p")
		w.broadcast("a", 10*time.Second)
		time.Sleep(75 * time.Second)
		w.nodes[0].shutDown()
		r := w.recordings("a")[0]
		require.Equal(t, ladder[1:], r.Ladder)
		require.Equal(t, []proof.RenditionName{"360p"}, recording.Public(r.entries)[4].Renditions)
		require.Equal(t, 2*5, w.fetches)
	})
}

func TestARecordingIsWhollyPublicOrWhollyPrivate(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.during(time.Minute, func() {
			time.Sleep(25 * time.Second)
			w.with(func() { w.channel("a").private = true })
		})
		w.requireWhole("a")
		all := w.recordings("a")
		require.Equal(t, []any{2, false, 12, true}, []any{len(all), all[0].Private, len(all[0].entries), all[1].Private})
	})
}

func TestADeletedRecordingDoesNotComeBackWithAnOldDisk(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.store.set(storeFault{down: true})
		w.during(4*time.Minute, func() {
			time.Sleep(time.Minute)
			owner, others := w.owner()
			others[0].kill()
			w.store.set(storeFault{})
			time.Sleep(time.Minute)
			require.NoError(t, owner.Store.Delete(t.Context(), refOf("a", 1)))
			others[0].start()
		})
		time.Sleep(75 * time.Second)
		all := w.recordings("a")
		require.Len(t, all, 2)
		require.True(t, all[0].Deleted)
		require.Equal(t, all[0].Next, all[1].entries[0].Cursor, "the broadcast goes on in a new recording")
		require.Equal(t, []uint32{120, 0}, []uint32{uint32(all[1].Next.Position), all[1].LostGaps})
		live, err := w.nodes[0].Store.Live(t.Context())
		require.NoError(t, err)
		require.Empty(t, live)
		require.Empty(t, slices.Concat(w.nodes[0].spooled(), w.nodes[1].spooled()))
	})
}

func TestTheOwnerIsReadUpToTheLiveEdge(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		var last recorded
		w.during(10*time.Minute, func() {
			for listed := 0; listed < 280; {
				if time.Sleep(7 * time.Second); listed > 200 {
					w.store.set(storeFault{full: true})
				}
				owner, _ := w.owner()
				w.with(func() { listed = len(w.channel("a").history) })
				head, err := owner.Head(t.Context(), refOf("a", 1))
				require.NoError(t, err)
				require.GreaterOrEqual(t, int(head.Manifest.Entries), listed-1)
			}
			owner, _ := w.owner()
			last = w.read(owner, refOf("a", 1))
			w.store.set(storeFault{})
		})
		w.requireWhole("a")
		require.Equal(t, recording.Public(last.entries), recording.Public(w.recordings("a")[0].entries[:len(last.entries)]))
	})
}
