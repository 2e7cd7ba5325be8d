package wallet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// Commit 19020d4 wrote this log. It has a win that was settled, and tickets from before and after that.
func TestAReleasedLogOpensWhole(t *testing.T) {
	data, err := os.ReadFile("testdata/released-19020d4.log")
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, logName), data, 0o600))
	for range 2 { // The second time reads what the first wrote.
		w := open(t, dir)
		require.EqualValues(t, 7, w.NextDraw())
		require.Equal(t, []ticket.Ticket{pay(9, 0, 100).Ticket}, w.Winners(9, ticket.Seed{}))
		require.NoError(t, w.Close())
		require.Equal(t, Summary{Totals: Totals{Jobs: 2, Expected: 130, Wins: 1, Won: 100, Settled: 5}, Pending: 3, PendingValue: 200}, read(t, dir))
	}
}
