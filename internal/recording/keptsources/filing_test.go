package keptsources

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
)

func (w *world) twoKeepers() (a, b *Keeper) {
	return w.openKeeper(w.t.TempDir(), 1<<20), w.openKeeper(w.t.TempDir(), 1<<20)
}

// outwait settles a keeper's sources until it has run out of patience.
func (w *world) outwait(patience time.Duration, k *Keeper) {
	w.settle(k)
	time.Sleep(patience)
	w.settle(k)
}

func TestAnOrderLongAfterAnOutageCostsNoneOfItsSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, before, after := newWorld(t), segment{1, 2, 4}, segment{1, 3, 6}
		k, _ := w.twoKeepers()
		w.record("11")
		first := w.dated(before)
		time.Sleep(time.Second)
		w.orders.StoppedUnixMs = []int64{int64(w.date())}
		w.orders.Recorded[0].UntilUnixMs = int64(w.date()) + 60_000
		time.Sleep(time.Second)
		second := w.dated(after)
		second.Dates.Allowed = first.Dates.Allowed
		time.Sleep(time.Hour)
		w.giveDated(first, k)
		w.giveDated(second, k)
		w.writePack(true)
		w.outwait(endPatience, k)
		require.Equal(t, map[segment]uint32{before: 1}, w.stored())
		require.Empty(t, filesIn(k.Dir))
	})
}

func TestRecordersThatChooseDifferentRecordingsStoreASourceOnce(t *testing.T) {
	for _, atOnce := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, source := newWorld(t), segment{1, 2, 4}
			early, late := w.twoKeepers()
			w.record("11.")
			w.giveDated(w.dated(source), early, late)
			goOn := func() {
				w.gap(2)
				w.list(segment{1, 3, 200})
				w.writePack(false)
				w.settle(late)
			}
			if objects := w.store.Objects; atOnce {
				w.store.Objects = hookedObjects{objects, func() error { w.store.Objects = objects; goOn(); return nil }}
			}
			if w.outwait(endPatience, early); !atOnce {
				goOn()
			}
			require.Equal(t, map[segment]uint32{source: 1}, w.stored())
			require.Empty(t, append(filesIn(early.Dir), filesIn(late.Dir)...))
		})
	}
}

func TestTwoCutsOfOneUploadAreStoredOnceButTwoShowingsTwice(t *testing.T) {
	w := newWorld(t)
	a, b := w.twoKeepers()
	w.record("1g12g2")
	cut, again, shownAgain := segment{1, 1, 2}, segment{0, 0, 3}, segment{2, 4, 8}
	for source, k := range map[segment]*Keeper{cut: a, again: b, shownAgain: b} {
		h := w.dated(source)
		h.Upload, h.Dates.Earliest, h.Dates.Latest = 7, h.Dates.Earliest+1000*source.second, h.Dates.Latest+1000*source.second
		w.giveDated(h, k)
	}
	w.settle(a, b)
	require.Equal(t, map[segment]uint32{cut: 1, shownAgain: 1}, w.stored())
	require.Empty(t, append(filesIn(a.Dir), filesIn(b.Dir)...))
}

func TestAnUploadThatWasCutInTwoBroadcastsAtOnceIsStoredOnce(t *testing.T) {
	w := newWorld(t)
	a, b := w.twoKeepers()
	w.record("1g12g2")
	came := w.date()
	for source, k := range map[segment]*Keeper{{1, 1, 2}: a, {2, 4, 8}: b} {
		h := w.dated(source)
		h.Upload, h.Dates = 7, Dates{came, came, came}
		w.giveDated(h, k)
	}
	w.settle(a, b)
	require.Len(t, w.stored(), 1)
}

func TestOfTwoCutsOfAnUploadTheFirstTrysIsStoredAndOtherwiseThatWithAPosition(t *testing.T) {
	unplaced := segment{0, 0, 2}
	for placed, stored := range map[segment]segment{{1, 1, 22}: unplaced, {1, 1, 3}: {1, 1, 3}} {
		w := newWorld(t)
		k, _ := w.twoKeepers()
		w.record("1g1")
		for _, cut := range []segment{placed, unplaced} {
			h := w.dated(cut)
			h.Upload = 7
			w.giveDated(h, k)
		}
		w.settle(k)
		require.Equal(t, map[segment]uint32{stored: 1}, w.stored())
	}
}

func TestALateRetryIsForbiddenWithItsFirstTry(t *testing.T) {
	w := newWorld(t)
	k, _ := w.twoKeepers()
	w.record("1g1")
	began := w.date() - 10_000
	w.orders.StoppedUnixMs = []int64{int64(began + 5000)}
	for i, delay := range []uint64{0, 20_000} {
		h := w.dated(segment{1, 1, 2 + uint64(i)})
		h.Upload, h.Dates = 7, Dates{began + delay, began + 8000 + delay, began + 8000 + delay}
		w.giveDated(h, k)
		w.settle(k)
	}
	require.Empty(t, w.stored())
}

func TestSourcesThatNoRecordingHasAPlaceForGetOneOfTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, first, second := newWorld(t), segment{2, 2, 100}, segment{2, 2, 102}
		a, b := w.twoKeepers()
		w.record("11.")
		w.giveDated(w.dated(first), a, b)
		w.outwait(homelessPatience, a)
		w.giveDated(w.dated(second), a)
		w.outwait(homelessPatience, a)
		w.list(segment{3, 2, 2000})
		w.writePack(false)
		w.settle(b)
		require.Equal(t, map[segment]uint32{first: recording.FirstLate, second: recording.FirstLate}, w.stored())
		require.Empty(t, append(filesIn(a.Dir), filesIn(b.Dir)...))
	})
}

func TestADeletedRecordingOfTheirOwnDoesNotComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		a, away := w.twoKeepers()
		w.giveDated(w.dated(segment{1, 0, 0}), a, away)
		w.outwait(homelessPatience+time.Second, a)
		require.NoError(t, w.store.Delete(t.Context(), recording.Ref{Channel: news, Number: recording.FirstLate}))
		w.outwait(homelessPatience, away)
		require.Empty(t, w.stored())
		require.Empty(t, filesIn(away.Dir))
	})
}

// outOfItsCell is a recorder that no node of its cell feeds.
type outOfItsCell struct{ *world }

func (outOfItsCell) Fed() error { return errOut }

func TestUndatedTermsAreCheckedThoughTheCellIsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, source := newWorld(t), segment{1, 1, 2}
		k, _ := w.twoKeepers()
		k.Recorder = outOfItsCell{w}
		go k.Run(t.Context())
		w.record("1g.")
		w.give(k, source, w.terms)
		time.Sleep(2 * checkEvery)
		w.change(func() { w.terms[0]++ })
		w.settle(k)
		require.Equal(t, map[segment]uint32{source: 1}, w.stored())
	})
}

func TestARecorderAsksForSourcesBeforeItsFirstFeed(t *testing.T) {
	k, _ := newWorld(t).twoKeepers()
	state := new(v1.Recorder)
	k.Describe(state)
	require.True(t, state.KeepsSources)
}
