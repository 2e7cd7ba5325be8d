package payments

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

func TestAGatewayThatWasCutOffOverADrawStillReportsAllOfItsVoids(t *testing.T) {
	s := newShop(1e9)
	s.Expect("acme", need)
	s.sell()
	early, late := s.Issue("acme", false, 200, proof.Key{}, proof.Hash{}), s.Issue("acme", false, 200, proof.Key{}, proof.Hash{})
	report := func(unanswered uint64) {
		_ = s.Report(t.Context(), func() *v1.ReportRequest { return &v1.ReportRequest{Unsettled: unanswered} })
	}
	report(uint64(late.Book.Draw))
	s.Void(early, 0, 0)
	s.cutOff = true
	report(uint64(late.Book.Draw))
	s.cutOff = false
	s.Advance(late.Book.Draw+1000, nil)
	s.Void(late, 0, 0)
	report(math.MaxUint64)

	require.Greater(t, s.unsettled, uint64(late.Book.Draw))
	for id, book := range s.sold {
		var void ticket.Amount
		for _, slice := range s.voids[id] {
			void += slice.Size
		}
		require.Equal(t, book.Prize, void)
	}
	s.Advance(s.round+1, nil)
	require.Empty(t, s.books)
}

func TestNoBookHasMoreVoidsThanTheLedgerKeeps(t *testing.T) {
	s := newShop(1e12)
	for range 3 * money.MaxVoids {
		s.Expect("acme", need)
		s.sell()
		pay := s.Issue("acme", false, 2, proof.Key{}, proof.Hash{})
		require.NotNil(t, pay)
		s.Void(pay, 1, 0)
		s.run(s.registerTickets)
	}
	require.NoError(t, s.Close(t.Context(), blank))
	for _, voids := range s.voids {
		require.LessOrEqual(t, len(voids), money.MaxVoids)
	}
}

func TestAPayerKnowsWhichVoidsTheLedgerTook(t *testing.T) {
	s := newShop(1e9)
	s.Expect("acme", need)
	s.sell()
	var tickets []*ticket.Ticket
	for _, s.paidOut = range []bool{false, true} {
		pay := s.Issue("acme", false, 200, proof.Key{}, proof.Hash{})
		tickets = append(tickets, &pay.Ticket)
		s.Void(pay, 0, 0)
		for _, s.cutOff = range []bool{true, false} {
			pending, _ := s.Voided(&pay.Ticket)
			require.True(t, pending)
			s.nextRound()
		}
	}
	for i, voided := range tickets {
		pending, stands := s.Voided(voided)
		require.Equal(t, []bool{false, i == 1}, []bool{pending, stands})
	}
}

// The ledger counts each sequence once, so a report that it may have had must keep its own.
func TestAGatewayThatStopsSendsItsUnansweredReportAgain(t *testing.T) {
	s := newShop(1e9)
	s.Expect("acme", need)
	s.sell()
	s.Issue("acme", false, 200, proof.Key{}, proof.Hash{})
	for i := range tallyEvery {
		s.cutOff = i == tallyEvery-1
		s.nextRound()
	}
	s.cutOff = false
	require.NoError(t, s.Close(t.Context(), blank))
	require.Equal(t, map[uint64]uint64{tallyEvery: 200}, s.tallied)
	require.Zero(t, s.unsettled, "its last report follows")
}
