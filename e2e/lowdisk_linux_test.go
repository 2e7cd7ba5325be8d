package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestStaffAreWarnedBeforeLedgerDisksFill(t *testing.T) {
	t.Parallel()
	const size = 256 << 20
	disk := t.TempDir()
	err := unix.Mount("tmpfs", disk, "tmpfs", 0, fmt.Sprint("size=", size))
	if errors.Is(err, unix.EPERM) {
		t.Skip("this test needs the right to mount a small file system")
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: 2, PlaylistGroups: 1})
	for _, node := range n.Ledgers[:2] {
		node.Kill()
		moved := filepath.Join(disk, node.Name)
		require.NoError(t, os.CopyFS(moved, os.DirFS(node.DataDir())))
		require.NoError(t, errors.Join(os.RemoveAll(node.DataDir()), os.Symlink(moved, node.DataDir())))
		require.NoError(t, cluster.Start(bounded(t), node))
	}
	p := page{t, openBrowser(t, n.startConsole())}
	const warning = `The disk is nearly full on ledger-1 \(\d+\.?\d* MiB left\).* ledger-2`
	warned := fmt.Sprintf(`/%s/.test(document.getElementById("alert").innerText)`, warning)
	p.shows("#tiles", "Workers connected 2 ")
	p.matches(warned, "false")

	filler, err := os.Create(filepath.Join(disk, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	require.NoError(t, unix.Fallocate(int(filler.Fd()), 0, 0, int64(n.status().Ledgers[0].DiskFreeBytes)-size/6))
	p.matches(warned, "true")
	p.shows("#state", "^At risk$")
	p.openTable("ledger")
	p.photograph("console-low-disk")
	require.Regexp(t, warning, n.tombola("status").ok())
	n.createChannel("still-writable")

	require.NoError(t, filler.Truncate(0))
	p.matches(warned, "false")
}
