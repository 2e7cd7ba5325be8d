package lab_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// Two ledger nodes of three are a quorum, so without a roll call the other hosts would play the whole run.
func TestAHostThatCannotStartEndsTheRunOnEveryHost(t *testing.T) {
	t.Parallel()
	dir, program := t.TempDir(), filepath.Join(bin, "tombola-lab")
	hosts := []string{cluster.PrivateHost(), cluster.PrivateHost(), cluster.PrivateHost()}
	plan := filepath.Join(dir, "plan")
	output, err := exec.Command(program, "prepare", "testdata/small.yaml", "--dir", plan, "--hosts", strings.Join(hosts, ",")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	taken, err := net.Listen("tcp", hosts[2]+":7000")
	require.NoError(t, err)
	defer taken.Close()

	start := time.Now().Add(time.Hour).Unix()
	var running sync.WaitGroup
	for i := range hosts {
		own := fmt.Sprint(plan, i)
		require.NoError(t, os.CopyFS(own, os.DirFS(plan)))
		running.Go(func() {
			output, err := exec.CommandContext(t.Context(), program, "host", own, fmt.Sprint("--index=", i), fmt.Sprint("--start=", start), "--out", dir).CombinedOutput()
			assert.Error(t, err)
			assert.Contains(t, string(output), "called off")
			assert.NotContains(t, string(output), "the load begins")
			if i == 2 {
				assert.Contains(t, string(output), "the port of ledger-3")
			}
			t.Logf("host %d: %s", i, output)
		})
	}
	running.Wait()
}

// The stop waits for the kill to be undone, and so reaches a process that has yet to handle signals.
func TestANodeMayBeStoppedAsItStarts(t *testing.T) {
	t.Parallel()
	run(t, "smoke", sets("warmup_s=0", "duration_s=3", "settle_s=0", "channels.main.count=2", "workers.normal.count=3", "viewers.count=0",
		"faults.death={do: [kill], on: [worker-1], for_s: 1}", "faults.restart={do: [stop], on: [worker-1], at_s: 0.5, for_s: 0}")...)
}
