package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestANodeThatStopsWithAHungChangeLogSaysSo(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("attaching strace to a node needs root")
	}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1})
	node := n.Ledgers[0]
	background(t, exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-P", filepath.Join(node.DataDir(), "changes.jsonl"),
		"-e", "trace=fsync", "-e", "inject=fsync:delay_enter=600000000", "-p", strconv.Itoa(node.Process().PID())))
	eventually(t, "strace to have every thread", func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.Process().PID()))
		return !slices.ContainsFunc(threads, func(path string) bool {
			text, _ := os.ReadFile(path)
			return strings.Contains(string(text), "TracerPid:\t0\n")
		})
	})
	eventually(t, "a change", func() bool {
		n.tombola("account", "fund", "demo", "--deposit=1", "--id=never-synced", "--timeout=1s")
		return strings.Contains(node.LogTail(1000), "never-synced")
	})
	require.NoError(t, syscall.Kill(node.Process().PID(), syscall.SIGTERM))
	awaitLog(t, node, 1, "could not write the change log")
}
