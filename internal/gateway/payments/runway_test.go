package payments

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof/canon"
)

// leftWhenLow spends a deposit through ten gateways, in books of the size that the ledger grants. It returns how long the deposit would still last when one of them first finds it low.
func leftWhenLow(t *testing.T, channels int, lasts time.Duration) (left time.Duration) {
	synctest.Test(t, func(*testing.T) {
		perSecond := float64(channels) * float64(need.All) / 2
		funded, gateways := uint64(perSecond*lasts.Seconds()), make([]account, min(channels, 10))
		for turn, deposit := 0, funded; deposit > 0; turn++ {
			a, prize := &gateways[turn%len(gateways)], min(max(deposit/260, uint64(need.All)), deposit)
			deposit, a.need = deposit-prize, need
			if left = time.Duration(float64(deposit) / perSecond * float64(time.Second)); a.runsLow(&v1.BuyBooksResponse_Balance{Deposit: deposit, Committed: funded - deposit}) {
				return
			}
			if turn >= 2*len(gateways) { // Each buys two books at once.
				time.Sleep(time.Duration(float64(prize) / perSecond * float64(time.Second)))
			}
		}
	})
	return left
}

func TestFundsAreLowWithAboutAnHourLeftHoweverManyGatewaysSpendThem(t *testing.T) {
	for _, channels := range []int{1, 10, 6000} {
		for _, lasts := range []time.Duration{3 * time.Hour, 21 * time.Hour} {
			require.InDelta(t, 60, leftWhenLow(t, channels, lasts).Minutes(), 6, "%d channels for %s", channels, lasts)
		}
		require.Greater(t, leftWhenLow(t, channels, 20*time.Minute), 15*time.Minute, "a small deposit is low long before it is gone")
	}
}

func TestABookThatIsSmallerThanWasAskedIsNoSignOfLowFunds(t *testing.T) {
	for deposit, want := range map[uint64]bool{5_000_000: false, 500_000: true} {
		s, low := newShop(0), false
		s.lowFunds = func(_ string, none bool) { low = !none }
		s.Expect("a", need)
		order := s.order("a", s.accounts["a"], false, fromMoney)
		book := ticket.Book{ID: ticket.BookID(order.GetId()), Prize: need.All, Draw: ticket.Round(order.GetDraw())}
		s.take(order, &v1.BuyBooksResponse_Sale{Book: canon.Marshal(&book), Balance: &v1.BuyBooksResponse_Balance{Deposit: deposit}})
		require.Equal(t, want, low, deposit)
	}
}
