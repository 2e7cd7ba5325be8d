package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestLedgerNodeOnABadDiskStopsClearlyAndComesBack(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		spoil, mend func(*testing.T, *cluster.Node)
		advice      string
	}{
		"full":    {fillDisk, func(*testing.T, *cluster.Node) {}, "cannot be written: .*free some space"},
		"damaged": {damageDisk, moveDiskAway, "is damaged: .*move it away"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, cluster.Spec{})
			b, v := n.broadcaster("steady", n.Gateways...), n.viewer("steady")
			stop := b.stream()
			v.alternate(n.Gateways, v.play)
			b.awaitListed(5)

			victim := n.Node(n.moneyLeader())
			fault.spoil(t, victim)
			eventually(t, "the node to stop", func() bool { return !victim.Running() })
			require.Equal(t, 1, victim.Process().State().ExitCode())
			require.Contains(t, victim.LogTail(1), victim.DataDir())
			require.Regexp(t, fault.advice, victim.LogTail(1))
			b.awaitListed(3)

			fault.mend(t, victim)
			require.NoError(t, cluster.Start(bounded(t), victim))
			// From here on, nothing commits without the mended node.
			n.Ledgers[(victim.Index+1)%len(n.Ledgers)].Kill()
			b.awaitListed(3)
			stop()
			b.requireAllListed()
			v.confirm(b.answers()...)
			n.requireNobodyConvicted()
		})
	}
}

// fillDisk lets none of a running node's files grow past a size that leaves its log room for last words.
func fillDisk(t *testing.T, node *cluster.Node) {
	log, err := os.Stat(node.LogFile())
	require.NoError(t, err)
	limit := uint64(log.Size()) + 8<<10
	require.NoError(t, unix.Prlimit(node.Process().PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
}

// damageDisk crashes a node, flips a byte in the middle of each of its files, and starts it.
func damageDisk(t *testing.T, node *cluster.Node) {
	node.Kill()
	require.NoError(t, filepath.WalkDir(node.DataDir(), func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if len(data) == 0 {
			return err
		}
		data[len(data)/2] ^= 0xff
		return os.WriteFile(path, data, 0)
	}))
	require.NoError(t, node.Start())
}

func moveDiskAway(t *testing.T, node *cluster.Node) {
	require.NoError(t, os.Rename(node.DataDir(), node.DataDir()+".damaged"))
}
