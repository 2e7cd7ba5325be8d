package disputes

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func startCell(t *testing.T) ([]*host, *Cell) {
	hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
	for _, h := range hosts {
		h.start(t)
	}
	return hosts, NewCell(nodesOf(func() []*host { return hosts }))
}

func TestBytesThatFailedInOneCellAreBarredInTheNextUntilTheyAreCleared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oldNodes, old := startCell(t)
		nextNodes, next := startCell(t)
		oldNodes[2].paused.Store(true)
		nextNodes[2].store.Store(nil)
		gateway, _ := serve(t, nextNodes)
		receipts := map[string]*proof.Receipt{}
		file := func(output string, ruling pb.Dispute_Ruling) {
			receipt, evidence := signed(output)
			if receipts[output] == nil {
				receipts[output] = receipt
			}
			require.NoError(t, old.File(t.Context(), []*pb.Dispute{disputeOf(receipts[output], ruling, proof.Key{}, nil, evidence)}))
		}
		requireBarred := func(want ...string) {
			t.Helper()
			began := time.Now()
			require.NoError(t, old.CarryBars(t.Context(), func(string) []*Cell { return []*Cell{next} }))
			require.NoError(t, next.CarryBars(t.Context(), func(string) []*Cell { return []*Cell{old} }))
			require.Zero(t, time.Since(began), "it waited for the paused node")
			time.Sleep(2 * time.Minute)
			var barred []string
			for output := range receipts {
				if gateway.View().Failed("news", proof.Sum([]byte(output))) {
					barred = append(barred, output)
				}
			}
			require.ElementsMatch(t, want, barred)
		}
		file("wrong", Rejected)
		file("right", Open)
		file("unchecked", Doubted)
		time.Sleep(keptFor - time.Hour)
		requireBarred("wrong", "right")
		referee, _ := follow(t, oldNodes[:2])
		time.Sleep(time.Second)
		requireHeard(t, referee, receipts["right"], "right")

		file("right", Cleared)
		file("unchecked", Rejected)
		requireBarred("wrong", "unchecked")
		require.Empty(t, nextNodes[0].store.Load().Accused())

		time.Sleep(2 * time.Hour)
		requireBarred("unchecked")
	})
}

func TestNoBarCountsAsCarriedToACellThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, old := startCell(t)
		nodes, next := startCell(t)
		for _, h := range nodes {
			h.store.Store(nil)
		}
		receipt, _ := signed("wrong")
		require.NoError(t, old.File(t.Context(), []*pb.Dispute{{Receipt: canon.Marshal(receipt), Ruling: Rejected}}))
		require.Error(t, old.CarryBars(t.Context(), func(string) []*Cell { return []*Cell{next} }))
		require.NoError(t, old.CarryBars(t.Context(), func(string) []*Cell { return nil }))
	})
}
