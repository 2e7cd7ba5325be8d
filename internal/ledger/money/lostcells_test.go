package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestTheWorkOfAFenceDoesNotGrowWithTheCellsChannels(t *testing.T) {
	w := newCellsWorld(t)
	for i := range 100 {
		w.createIn(1, fmt.Sprint("lost-", i))
	}
	w.createIn(2, "staying")
	w.createIn(2, "arriving")
	w.edit(&pb.UpdateChannelRequest{Name: "arriving", Cell: new(uint32(1))})
	before := w.m.SyncVersion()
	w.must(admin, &pb.FenceCellRequest{Cell: 1, Heir: new(uint32(0))})
	require.Equal(t, before+1, w.m.SyncVersion(), "it changes one record")

	names := []string{"lost-7", "arriving", "staying", "unknown"}
	require.Len(t, w.m.BoundForLostCells(names), 2)
	w.must(nil, &moneyv1.RestartMoves{Channels: names})
	require.Empty(t, w.m.BoundForLostCells(names))
	require.Len(t, w.m.MovingChannels(), 2)
	for _, c := range w.m.MovingChannels() {
		require.Equal(t, new(uint32(0)), c.Move.To)
	}
}

func TestNoStepOfAMoveCountsOnceItIsRestarted(t *testing.T) {
	w := newCellsWorld(t)
	w.createIn(1, "c")
	first := w.edit(&pb.UpdateChannelRequest{Name: "c", Cell: new(uint32(2))})
	w.must(nil, &moneyv1.RestartMoves{Channels: []string{"c"}})
	w.refused(money.Unmet, nil, &moneyv1.MoveChannel{Channel: "c", Epoch: first.Move.Epoch})
	w.finishMove(w.m.ChannelRecord("c"))
	w.must(nil, &moneyv1.RestartMoves{Channels: []string{"c"}})
	require.EqualValues(t, 2, w.m.ChannelRecord("c").Cell)
	require.Empty(t, w.m.MovingChannels())
}
