package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestRunningProgramsFollowTheLedgerToNewAddresses(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	api, old, key := n.serveAPI(), n.Ledgers[0], filepath.Join(t.TempDir(), "key")
	address, err := cluster.FreeAddress()
	require.NoError(t, err)
	n.tombola("network", "issue", "ledger", "moved", "--out", key).ok()
	cmd := exec.Command(binary, "ledger", "--config", old.ConfigFile())
	cmd.Env = []string{"TOMBOLA_OPS=", "TOMBOLA_LEDGER_KEY=" + key, "TOMBOLA_LEDGER_LISTEN=" + address, "TOMBOLA_LEDGER_DIR=" + t.TempDir()}
	background(t, cmd)
	eventually(t, "the new node to be added", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil && n.tombola("ledger", "add", "moved", address, "--timeout", "1m").code == 0
	})
	// Paused, they get no hint of the new leader from the old one.
	for _, node := range slices.Concat(n.Gateways, n.Workers) {
		node.Pause()
	}
	n.tombola("ledger", "remove", old.Name, "--timeout", "1m").ok()
	old.Kill()
	moved := *n.Network
	moved.Ledgers = []string{address}
	require.NoError(t, moved.Save(n.NetworkFile()))
	for _, node := range n.Nodes() {
		node.Resume()
	}

	api.call(http.StatusOK, "GET /v1/accounts/demo")
	channels, jobs := 0, n.jobsDone()
	eventually(t, "a worker's job on a new channel", func() bool {
		channels++
		return n.pushClip(n.createChannel(fmt.Sprint("news-", channels)).StreamKey) == http.StatusOK && n.jobsDone() > jobs
	})
}
