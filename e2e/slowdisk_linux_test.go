package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// Each sync of the leader takes 1.5 s, which is under the limit for a single write.
func TestALeaderWithASlowDiskDoesNotSlowTheNetwork(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("attaching strace to a node needs root")
	}
	n := startNetwork(t, cluster.Spec{})
	eventually(t, "the first member to lead", func() bool { return n.moneyLeader() == "ledger-1" })
	b := n.broadcaster("slow", n.Gateways...)
	b.stream()
	b.awaitListed(3)
	background(t, exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=1500000",
		"-p", strconv.Itoa(n.Ledgers[0].Process().PID())))
	time.Sleep(15 * time.Second)
	s := b.push(b.next())
	require.Less(t, time.Since(s.ingested), time.Second, "15 s after one disk of three became slow, the leader is %s: %s", n.moneyLeader(), s)
	require.NotEqual(t, "ledger-1", n.moneyLeader())
}

// hangArchive returns once the node has an entry that its disk never syncs.
func (n *network) hangArchive(node *cluster.Node) {
	t := n.t
	files, _ := filepath.Glob(filepath.Join(node.DataDir(), "archive", "*.entries"))
	require.Len(t, files, 1)
	background(t, exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-P", files[0],
		"-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=600000000", "-p", strconv.Itoa(node.Process().PID())))
	eventually(t, "strace to have every thread", func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.Process().PID()))
		return !slices.ContainsFunc(threads, func(path string) bool {
			text, _ := os.ReadFile(path)
			return strings.Contains(string(text), "TracerPid:\t0\n")
		})
	})
	eventually(t, "a change", func() bool {
		require.NotZero(t, n.tombola("account", "fund", "demo", "--deposit=1", "--id=never-synced", "--timeout=1s").code, "it was confirmed")
		return strings.Contains(node.LogTail(1000), "never-synced")
	})
}

func TestANodeThatStopsWithAHungArchiveSaysSo(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("attaching strace to a node needs root")
	}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1})
	node := n.Ledgers[0]
	n.hangArchive(node)
	require.NoError(t, syscall.Kill(node.Process().PID(), syscall.SIGTERM))
	awaitLog(t, node, 1, "could not write the archive")
}

// Without a snapshot its log grows, and after 256 MiB the node takes no more of it.
func TestTheMoneyGroupSavesASnapshotThoughTheChangeLogsDiskHasHung(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("attaching strace to a node needs root")
	}
	const symptom = "no snapshot was saved"
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	node := n.Ledgers[0]
	n.hangArchive(node)
	size := func() string {
		_, metrics := httpGet(t, node.OpsURL()+"/metrics")
		return string(regexp.MustCompile(`\ntombola_replica_snapshot_bytes\{group="0"\} \S+`).Find(metrics))
	}
	before := size()
	// The ledger logs an engine's description before it refuses it.
	ballast := &v1.ApproveEngineRequest{Id: "ballast", Description: strings.Repeat("x", 512<<10)}
	for range 24 {
		_, err := n.Admin.ApproveEngine(bounded(t), ballast)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), err)
	}
	for began := time.Now(); size() == before; time.Sleep(100 * time.Millisecond) {
		require.Less(t, time.Since(began), 10*time.Second, symptom)
	}
}
