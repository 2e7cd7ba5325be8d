package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/enrolment"
	"github.com/tombola-live/tombola/internal/identity"
)

func TestANodeLearnsOfTheCellsAndLedgerNodesThatItsTokenLacks(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Cells: 1, Gateways: 1, Workers: -1, Referees: -1})
	token, err := enrolment.ParseToken(n.enrolmentToken("old", "--role", "recorder"))
	require.NoError(t, err)
	today := token.Network
	token.Network.Cells, token.Network.Ledgers = nil, []string{today.Ledgers[0], today.Cells[0].Nodes[0]} // The second is no ledger node any more.
	dir := t.TempDir()
	background(t, enrolling(t, "recorder", dir, token.Text(), "late"))
	eventually(t, "the node to learn the addresses", func() bool {
		learnt, err := identity.LoadNetwork(filepath.Join(dir, "network.json"))
		return err == nil && len(learnt.Cells) == 1 && slices.Equal(learnt.Ledgers, today.Ledgers)
	})
}
