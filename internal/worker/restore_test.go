package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func TestWorksAgainInRoundsThatARestoredLedgerRepeats(t *testing.T) {
	w := newWorker(t)
	for range 2 {
		w.ledger.set(func() { w.ledger.round = 10 })
		g := w.gateway("gateway-1")
		stop, wait := w.start()
		s := g.welcome()
		s.newBook(draw)
		s.offset = min(s.book.Point(ticket.Seed{}), prize-topPrice)
		winner := s.assign(1).Tasks[0].Pay.Ticket
		s.result()
		stop()
		s.conn.Close()
		require.NoError(t, wait())

		w.ledger.set(func() { w.ledger.round = uint64(draw) + 500 })
		g = w.gateway("gateway-1")
		stop, wait = w.start()
		require.Equal(t, winner, receive(t, w.ledger.redeemed))
		s = g.welcome()
		stop()
		s.conn.Close()
		require.NoError(t, wait())
	}
	require.EqualValues(t, 2, w.summary().Wins)
}
