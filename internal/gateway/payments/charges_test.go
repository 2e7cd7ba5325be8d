package payments

import (
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

func (s *shop) issueSome(count int) (tickets []*work.Pay) {
	s.Expect("acme", need)
	for len(tickets) < count {
		if pay := s.Issue("acme", false, 100, proof.Key{}, proof.Hash{}); pay != nil {
			tickets = append(tickets, pay)
		} else {
			s.sell()
		}
	}
	return tickets
}

func TestOnlyWhatStandsOfATicketIsCharged(t *testing.T) {
	s := newShop(1e9)
	tickets := s.issueSome(5)
	s.Void(tickets[0], 0, v1.Tally_CAUSE_CANCELLED)
	s.Void(tickets[1], 60, v1.Tally_CAUSE_REPRICED)
	s.Charge(tickets[:3], v1.Book_CHARGE_CHARGED)
	s.Charge(tickets[3:4], v1.Book_CHARGE_FLAGGED)
	s.Charge(tickets[4:], v1.Book_CHARGE_OPEN)
	require.NoError(t, s.Close(t.Context(), blank))
	stub := func(pay *work.Pay, size uint64) *v1.Stub {
		return &v1.Stub{Book: pay.Book.ID[:], Offset: uint64(pay.Ticket.Offset), Size: size}
	}
	require.Equal(t, []*v1.Stub{stub(tickets[1], 60), stub(tickets[2], 100)}, s.charges)
	require.Equal(t, []*v1.Stub{stub(tickets[3], 100)}, s.flagged)
}

func TestAGatewayThatStopsRegistersAllOfItsCharges(t *testing.T) {
	s := newShop(1e9)
	tickets := s.issueSome(3 * money.MaxStubs / 2)
	s.Charge(tickets, v1.Book_CHARGE_CHARGED)
	require.NoError(t, s.Close(t.Context(), blank))
	require.Len(t, s.stubs, len(tickets))
	require.Len(t, s.charges, len(tickets))
}
