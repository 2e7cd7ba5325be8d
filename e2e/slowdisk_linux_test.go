package e2e

import (
	"os"
	"os/exec"
	"strconv"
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
