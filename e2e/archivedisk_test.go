package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestUnderTheUnitALedgerNodeRefusesAnArchiveOnItsOwnDisk(t *testing.T) {
	t.Parallel()
	const setting = "TOMBOLA_REQUIRE_ARCHIVE_DISK=true"
	require.Contains(t, string(must(os.ReadFile("../deploy/tombola@.service"))), "\nEnvironment="+setting+"\n")
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: -1, Referees: -1, Workers: -1})
	node := n.Ledgers[0]
	require.NoError(t, node.Stop(bounded(t)))
	serve := func(mayShare string) *exec.Cmd {
		cmd := exec.CommandContext(bounded(t), binary, "ledger", "--config", node.ConfigFile())
		cmd.Env = append(os.Environ(), setting, "TOMBOLA_LEDGER_ARCHIVE_MAY_SHARE_DISK="+mayShare)
		return cmd
	}
	runProgram(t, serve("false")).fails(1, "same disk as ledger.dir.*archive_may_share_disk")
	background(t, serve("true"))
	n.tombola("account", "show", "demo").ok()
}
