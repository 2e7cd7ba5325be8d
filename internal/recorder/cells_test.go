package recorder_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

func (w *world) isElsewhere(context.Context, recording.Channel) (bool, error) {
	return w.elsewhere.Load(), nil
}

// addCell returns a world with the same store, one recorder, and a clock of that age. It has no channel yet.
func (w *world) addCell(age time.Duration) *world {
	other := &world{
		t: w.t, network: w.network, store: w.store, born: time.Now().Add(-age),
		channels: map[string]*channel{}, runs: map[string]*run{}, ready: map[string]int{}, gaps: map[string][]int{},
	}
	other.elsewhere.Store(true)
	other.startLedger()
	for _, node := range other.rosters {
		node.IsElsewhere = func(string) bool { return other.elsewhere.Load() }
	}
	other.addRecorder("far-recorder")
	w.t.Cleanup(other.nodes[0].kill)
	return other
}

// leap is the position from which an heir lists a lost cell's channel.
const leap = 500

// inherit gives the world channel "a" of a cell that is lost.
func (w *world) inherit() {
	w.with(func() {
		c := w.channel("a")
		c.playlist, c.log = make([]playview.Entry, leap), playlist.RecordingOrder{On: true, First: true}.AddTo(nil, leap, w.clock())
	})
	w.elsewhere.Store(false)
}

func TestARecorderLeavesAnotherCellsRecordingOpen(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.addCell(5 * time.Hour)
		w.broadcast("a", 3*time.Minute)
		time.Sleep(2 * time.Minute)
		require.Len(t, w.recordings("a"), 1)
		w.requireWhole("a")
	})
}

func TestARecorderKeepsTheMarkOfAnotherCellsFirstPack(t *testing.T) {
	inWorld(t, 0, func(t *testing.T, w *world) {
		other := w.addCell(time.Hour)
		store := other.nodes[0].Store
		marks := func() []recording.Ref {
			time.Sleep(5 * time.Minute)
			refs, err := store.Live(t.Context())
			require.NoError(t, err)
			return refs
		}
		require.Empty(t, marks())
		require.NoError(t, store.MarkLive(t.Context(), refOf("a", 1)))
		require.Len(t, marks(), 1)
		other.elsewhere.Store(false)
		require.Empty(t, marks())
	})
}

func TestARecordingThatALostCellLeftOpenEndsWithOneGap(t *testing.T) {
	for name, age := range map[string]time.Duration{"with an earlier clock": time.Minute, "with a later clock": 5 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w *world) {
				next := w.addCell(age)
				w.broadcast("a", 30*time.Second)
				w.nodes[0].kill()
				next.inherit()
				next.broadcast("a", 20*time.Second)
				time.Sleep(2 * time.Minute)

				store := next.nodes[0].Store
				cutOff, err := store.Head(t.Context(), refOf("a", 1))
				require.NoError(t, err)
				require.True(t, cutOff.Manifest.Ready)
				require.LessOrEqual(t, cutOff.Next.Position, proof.Position(16))
				require.Len(t, next.gaps[cutOff.Manifest.ID], 1)
				second, err := store.Head(t.Context(), refOf("a", 2))
				require.NoError(t, err)
				require.Equal(t, []proof.Position{leap, leap + 10}, []proof.Position{second.First().Position, second.Next.Position})
			})
		})
	}
}
