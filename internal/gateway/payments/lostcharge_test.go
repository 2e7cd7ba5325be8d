package payments

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

// See journal/decisions/payments/what-payments-cannot-promise.md.
func TestAnAccountBearsAListingThoughItsGatewayDiesAtOnce(t *testing.T) {
	const symptom = "the fund bore the listing"
	if knownbug.Fails(t, symptom) {
		return
	}
	w := inCellWorld(t, 1, money.DefaultRules(), map[string]uint64{"acme": 1e7}, func(ctx context.Context, w *cellWorld) {
		g := w.startGateway(ctx, "g0", "g0")
		_, err := g.Admit(ctx, "acme", need)
		require.NoError(w, err)
		g.mu.Lock()
		wholeBook := g.accounts["acme"].first.books[0].Prize
		g.mu.Unlock()
		winner := g.Issue("acme", false, wholeBook, cellWorkers[0], proof.Hash{1})
		require.NoError(w, g.AwaitRegistered(ctx, []proof.Hash{{1}}))
		g.Charge([]*work.Pay{winner}, v1.Book_CHARGE_CHARGED)
		g.kill()
		time.Sleep(time.Second)
		w.startGateway(ctx, "g0", "g0 again")
	})
	for _, b := range w.inspect().Books {
		if b.Payment != nil {
			require.Equal(t, v1.Book_CHARGE_CHARGED, b.Charge, symptom)
		}
	}
}
