package payments

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

func TestTheMoneyGroupGetsTheVoidsThatALostCellNeverTook(t *testing.T) {
	inCellWorld(t, 1, smallBookRules(), map[string]uint64{"acme": 1e7}, func(ctx context.Context, w *cellWorld) {
		g := w.startGateway(ctx, "g0", "g0")
		time.Sleep(5 * time.Second)
		w.loseMoneyGroup(true)
		time.Sleep(5 * time.Second)
		hold, err := g.Admit(ctx, "acme", need)
		require.NoError(w, err)
		var replaced [2]*work.Pay
		for i := range replaced {
			replaced[i] = g.Issue("acme", false, 100, cellWorkers[i], proof.Hash{byte(i)})
		}
		hold.Issued()
		hold.Release()
		time.Sleep(time.Second)

		w.cellLost.Store(true)
		for _, pay := range replaced { // One is in a call that gets no answer, and the other waits behind it.
			g.Void(pay, 0, v1.Tally_CAUSE_CANCELLED)
			time.Sleep(3 * time.Second)
		}
		w.regainMoneyGroup()
		time.Sleep(5 * time.Second)
		require.Empty(w, w.inspect().Books, "the import is yet to come")
		g.kill()
		w.loops.Go(func() {
			time.Sleep(time.Second)
			w.must(nil, money.Import(&v1.ImportCellRequest{Entries: w.cell.Request().Entries}, w.entropy()))
		})
		require.NoError(w, g.CloseWithoutCell(ctx, nothingUnsettled))

		books := w.inspect().Books
		require.NotEmpty(w, books)
		for _, b := range books {
			require.Equal(w, b.Prize, b.VoidTotal)
		}
	})
}
