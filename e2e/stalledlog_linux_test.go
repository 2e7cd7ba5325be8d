package e2e

import (
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// stallLog restarts a node with its log in a pipe, and fills that.
func (n *network) stallLog(node *cluster.Node) {
	t := n.t
	require.NoError(t, node.Stop(bounded(t)))
	require.NoError(t, os.Remove(node.LogFile()))
	require.NoError(t, syscall.Mkfifo(node.LogFile(), 0o600))
	pipe, err := syscall.Open(node.LogFile(), syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(pipe) })
	require.NoError(t, node.Start())
	require.NoError(t, os.Remove(node.LogFile())) // To read its tail would wait for ever.
	require.NoError(t, node.WaitReady(bounded(t)))
	for err == nil {
		_, err = syscall.Write(pipe, []byte{'\n'})
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
}

func TestNodesGoOnThoughNobodyReadsTheirLogs(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	for _, node := range slices.Concat(n.Ledgers, n.Gateways) {
		n.stallLog(node)
	}
	key, number := n.createChannel("news").StreamKey, uint64(0)
	eventually(t, "the gateway to have its workers back, and list", func() bool {
		number++
		return n.pushClipSegment(key, number) == http.StatusOK
	})
	require.NoError(t, n.Ledgers[0].Stop(bounded(t)))
	require.True(t, n.Ledgers[0].Process().State().Success())

	n.tombola("gateway", "remove", n.Gateways[1].Name).ok()
	eventually(t, "the revoked gateway to exit", func() bool { return !n.Gateways[1].Running() })
}
