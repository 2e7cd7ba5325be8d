package lab

import (
	"bufio"
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestAFrozenWorkersChildrenStopToo(t *testing.T) {
	worker := exec.Command("sh", "-c", "sleep 60 & echo $!; wait")
	output, err := worker.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, worker.Start())
	var child int
	_, err = fmt.Fscan(bufio.NewReader(output), &child)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, syscall.Kill(child, syscall.SIGKILL))
		require.NoError(t, worker.Process.Signal(syscall.SIGCONT))
		require.NoError(t, worker.Wait())
	})

	require.NoError(t, worker.Process.Signal(syscall.SIGSTOP))
	wake := freezeChildren(worker.Process.Pid)
	require.Eventually(t, func() bool { return cluster.Stopped(child) }, 10*time.Second, time.Millisecond)
	wake()
	require.Eventually(t, func() bool { return !cluster.Stopped(child) }, 10*time.Second, time.Millisecond)
}
