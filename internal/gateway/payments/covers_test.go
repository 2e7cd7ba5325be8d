package payments

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

var debt = work.Debt{First: ticket.Ticket{Worker: proof.Key{1}, Job: proof.Hash{2}}, Account: "acme", Price: 237}

const farDraw = 1000

// unvoided sums what stands of every book, once the ledger has been told.
func (s *shop) unvoided() (sum ticket.Amount) {
	s.nextRound()
	for id, book := range s.sold {
		sum += book.Prize
		for _, void := range s.voids[id] {
			sum -= void.Size
		}
	}
	return sum
}

func TestACoveredDebtIsPaidThoughSegmentsTakeAllElse(t *testing.T) {
	s := newShop(5000)
	s.SetAside([]work.Debt{debt})
	s.Expect("acme", need)
	require.False(t, s.MayVoid(debt, farDraw))
	s.sell()
	require.True(t, s.MayVoid(debt, farDraw))
	for s.Issue("acme", false, 1, proof.Key{}, proof.Hash{}) != nil {
		s.sell()
	}
	for range work.RecallFor.Milliseconds() / int64(s.rules.GetRoundMs()) {
		s.SetAside([]work.Debt{debt})
		s.nextRound()
		s.sell()
	}
	require.Zero(t, s.funds)
	pay := s.Repay(debt)
	require.Equal(t, ticket.Ticket{Book: pay.Book.ID, Slice: ticket.Slice{Size: debt.Price}, Worker: debt.First.Worker, Job: debt.First.Job}, pay.Ticket)
	require.Nil(t, s.Repay(debt))
	s.SetAside(nil)
	s.nextRound()
	require.Empty(t, s.voids[pay.Book.ID])
}

func TestACoverGoesBackWhole(t *testing.T) {
	for name, end := range map[string]func(*shop){
		"its debt lapses":   func(s *shop) { s.SetAside(nil) },
		"its gateway stops": func(s *shop) { require.NoError(t, s.Close(t.Context(), blank)) },
	} {
		s := newShop(1e9)
		s.SetAside([]work.Debt{debt})
		for range 2 * s.rules.GetBookRounds() {
			s.sell()
			require.Equal(t, debt.Price, s.unvoided(), name)
			require.True(t, s.MayVoid(debt, farDraw), name)
		}
		end(s)
		s.sell()
		require.Zero(t, s.unvoided(), name)
	}
}

func TestATicketWaitsForItsCoverOnlyUntilItsDrawIsNear(t *testing.T) {
	s := newShop(0)
	s.SetAside([]work.Debt{debt})
	s.sell()
	require.False(t, s.MayVoid(debt, s.round+voidRounds+1))
	require.True(t, s.MayVoid(debt, s.round+voidRounds))
}

func TestADryAccountPledgesItsVoidTicketsAndThenEachCover(t *testing.T) {
	s, d := newShop(0), debt
	s.networkFund = 1e9
	d.First.Book, d.First.Slice = ticket.BookID{1}, ticket.Slice{Offset: 50, Size: 200}
	d.Extra.Book, d.Extra.Slice = ticket.BookID{2}, ticket.Slice{Offset: 70, Size: 37}
	s.SetAside([]work.Debt{d})
	s.sell()
	require.Equal(t, []*v1.Stub{{Book: d.First.Book[:], Offset: 50, Size: 200}, {Book: d.Extra.Book[:], Offset: 70, Size: 37}}, s.pledged)
	old := s.covers[d].books[0]
	for len(s.sold) == 1 {
		s.nextRound()
		s.sell()
	}
	require.Equal(t, []*v1.Stub{{Book: old.ID[:], Size: 237}}, s.pledged)
	require.Equal(t, d.Price, s.Repay(d).Ticket.Size)
}

func TestOnlyAnEarnedDebtIsPutInArrearsAndItThenGetsNoTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShop(0)
		s.networkFund, s.saleTakes = 1e9, 2*time.Second
		askAgain := func() {
			time.Sleep(askAgainAfter)
			s.SetAside([]work.Debt{debt})
			s.Expect("acme", need)
			s.sell()
		}
		askAgain()
		askAgain()
		require.Empty(t, s.arrears)
		require.Nil(t, s.Repay(debt))
		require.False(t, s.PutInArrears(debt, v1.Book_CHARGE_CHARGED))
		askAgain()
		askAgain()
		s.funds = 1e6
		askAgain()

		require.Nil(t, s.Repay(debt), "it would be paid twice")
		require.True(t, s.PutInArrears(debt, v1.Book_CHARGE_CHARGED))
		require.Len(t, s.arrears, 1)
		require.Equal(t, []any{debt.First.Worker[:], uint64(debt.Price), v1.Book_CHARGE_CHARGED}, []any{s.arrears[0].EarnedBy, s.arrears[0].Least, s.arrears[0].Charge})
		require.Empty(t, s.tallies, "the ledger tallies arrears")
		require.EqualValues(t, 1e9, s.networkFund)
	})
}
