package wallet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// The books, tickets and totals are what the build that wrote the log reads from it.
func TestAReleasedLogKeepsEveryTicketAndTotal(t *testing.T) {
	data, err := os.ReadFile("testdata/released-586289e.log")
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, logName), data, 0o600))
	first, second, whole := pay(7, 0, 30), pay(7, 30, 70), pay(9, 0, 100)
	for range 2 { // The second time reads what the first wrote.
		w := open(t, dir)
		require.Equal(t, map[ticket.Round][]*heldBook{
			7: {{Book: first.Book, tickets: []ticket.Ticket{first.Ticket, second.Ticket}}},
			9: {{Book: whole.Book, tickets: []ticket.Ticket{whole.Ticket}}},
		}, w.holdings.draws)
		require.Equal(t, []ticket.Ticket{whole.Ticket}, w.Winners(9, ticket.Seed{}))
		require.NoError(t, w.Close())
		require.Equal(t, Summary{Totals: Totals{Jobs: 2, Expected: 130, Wins: 1, Won: 100, Settled: 5}, Pending: 3, PendingValue: 200}, read(t, dir))
	}
}

func TestAReleasedLogOfUndrawnTicketsOpensWhole(t *testing.T) {
	data, err := os.ReadFile("testdata/released-21d8135.log")
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, logName), data, 0o600))
	for range 2 {
		w := open(t, dir)
		require.Equal(t, []ticket.Ticket{pay(9, 0, 100).Ticket}, w.Winners(9, ticket.Seed{}))
		require.NoError(t, w.Close())
		require.Equal(t, Summary{Pending: 3, PendingValue: 200}, read(t, dir))
	}
}
