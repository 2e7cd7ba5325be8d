package money_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/version"
)

func TestATakedownWaitsForACellThatHasNotHeardOfARestore(t *testing.T) {
	w := newCellsWorld(t)
	reset := func(cell uint32, entry uint64) {
		entries := []*pb.StandbyEntry{{Number: entry, ResetLifeUnixMs: w.m.Stats().Life}}
		w.must(nil, &moneyv1.StandbyExchange{Cell: cell, Entropy: key("entropy"), Request: &pb.ExchangeStandbyRequest{Entries: entries}})
	}
	reset(1, 1)
	reset(2, 1)
	require.Equal(t, []uint32{0}, w.m.WithUnawareCells([]uint32{0}))

	w.must(nil, &moneyv1.Restore{Replay: &moneyv1.Replay{Whole: true}})
	w.advance(1)
	require.Equal(t, []uint32{0, 1, 2}, w.m.WithUnawareCells([]uint32{0}))
	reset(1, 2)
	w.advance(uint64(deadlines.MoneyOutage/(2*time.Second)) - 1)
	require.Equal(t, []uint32{0, 2}, w.m.WithUnawareCells([]uint32{0}))
	w.advance(1)
	require.Equal(t, []uint32{0}, w.m.WithUnawareCells([]uint32{0}))
}

func TestATakedownAfterARestoreWaitsForACellThatIsNewOrLost(t *testing.T) {
	w := newCellsWorld(t)
	entries := []*pb.StandbyEntry{{Number: 1, ResetLifeUnixMs: w.m.Stats().Life}}
	w.must(nil, &moneyv1.StandbyExchange{Cell: 1, Entropy: key("entropy"), Request: &pb.ExchangeStandbyRequest{Entries: entries}})
	require.Equal(t, []uint32{0}, w.m.WithUnawareCells([]uint32{0}))

	w.must(nil, &moneyv1.Restore{Replay: &moneyv1.Replay{Whole: true}})
	w.advance(1)
	w.must(admin, &pb.FenceCellRequest{Cell: 1, Heir: new(uint32(0))})
	require.Equal(t, []uint32{0, 1, 2}, w.m.WithUnawareCells([]uint32{0}), "a cell that may not know of the restore is left out")
	w.must(admin, &pb.EmptyCellRequest{Cell: 1, DeadGateways: []string{"g1"}})
	require.Equal(t, []uint32{0, 2}, w.m.WithUnawareCells([]uint32{0}))
}

// drawnEarlyAndShown restores the ledger, and counts the seeds that this draws and workers can read.
func (w *world) drawnEarlyAndShown() int {
	w.advance(1)
	round, order := w.m.Stats().Round, w.order("acme", 1000, 1000)
	order.Draw = round + 100
	w.registerTickets(stub(w.buy("g0", order), "w0", 0, 1000))
	w.must(nil, &moneyv1.Restore{Replay: &moneyv1.Replay{Whole: true}})
	w.advance(1)
	require.Greater(w, w.m.Stats().Round, round+1)
	return len(w.poll("w0", round+1).Draws)
}

func TestARestoreHidesItsSeedsForACellThatTheBackupHasNotHeardFrom(t *testing.T) {
	heard := newCellsWorld(t)
	heard.must(nil, &moneyv1.StandbyExchange{Cell: 1, Entropy: key("entropy"), Request: &pb.ExchangeStandbyRequest{}})
	require.Zero(t, heard.drawnEarlyAndShown())
	for _, w := range []*world{newCellsWorld(t), newWorld(t, money.DefaultRules())} { // The second backup is older than any cell.
		w.must(admin, &pb.RaiseVersionRequest{Version: version.Newest})
		require.Zero(t, w.drawnEarlyAndShown(), "workers can read them")
		w.advance(uint64(deadlines.MoneyOutage / (2 * time.Second)))
		require.Len(t, w.poll("w0", w.round()).Draws, 1)
	}
}

func TestDatesGoOnAfterARestoreThatAWrongClockPutInTheFuture(t *testing.T) {
	w := newCellsWorld(t)
	w.must(nil, &moneyv1.Restore{Replay: &moneyv1.Replay{Whole: true, NewestLife: w.unixMs + time.Hour.Milliseconds()}})
	w.advance(1)
	restored := w.m.Dates().Restored
	w.advance(100)
	require.Equal(t, restored+200_000, w.m.Dates().Newest)

	w.must(nil, &moneyv1.Restore{Replay: &moneyv1.Replay{Whole: true}})
	w.advance(1)
	require.Greater(t, w.m.Dates().Restored, restored+200_000)
}
