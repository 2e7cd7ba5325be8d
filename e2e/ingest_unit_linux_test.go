package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// startUnit runs the shipped unit's command for an instance, and reports whether that serves. If not, it has stopped with no failure.
func startUnit(t *testing.T, node *cluster.Node, instance string) (_ *cluster.Process, serves bool) {
	unit, err := os.ReadFile("../deploy/tombola-ingest@.service")
	require.NoError(t, err)
	setting := func(name string) []string {
		line := regexp.MustCompile(`(?m)^` + name + `=(.*)`).FindSubmatch(unit)[1]
		return strings.Fields(strings.NewReplacer("%i", instance, "/etc/tombola/ingest.yaml", node.ConfigFile()).Replace(string(line)))
	}
	cmd, log := exec.Command(binary, setting("ExecStart")[1:]...), filepath.Join(t.TempDir(), "log")
	cmd.Env = append(os.Environ(), setting("Environment")...)
	process, err := cluster.Spawn(cmd, log)
	require.NoError(t, err)
	t.Cleanup(process.Kill)
	eventually(t, "the instance to serve or stop", func() bool {
		text, _ := os.ReadFile(log)
		serves = strings.Contains(string(text), "ingest is serving")
		return serves || process.State() != nil
	})
	require.True(t, serves || process.State().Success())
	return process, serves
}

func TestAnOldUnitThatIsStartedAgainLeavesThePortsToItsSuccessor(t *testing.T) {
	t.Parallel()
	n := startWithIngests(t, cluster.Spec{Ledgers: 1, Ingests: 1})
	node, c := n.Ingests[0], n.createChannel("endless", "--ladder", "240p:240:400")
	old, serves := startUnit(t, node, "9")
	require.True(t, serves)
	sendTo(t, node.SRTURL(c.StreamKey))
	n.awaitEncoders(c, "primary srt on air")
	newer, serves := startUnit(t, node, "10")
	require.True(t, serves)

	old.Kill()
	_, serves = startUnit(t, node, "9")
	require.False(t, serves, "the old instance took the ports back")
	require.NoError(t, node.Ready(t.Context()))

	newer.Kill()
	_, serves = startUnit(t, node, "10")
	require.True(t, serves, "the newest comes back after its own crash")

	takeOver(t, node)
	_, serves = startUnit(t, node, "10")
	require.False(t, serves, "it took the ports back from a successor with no number")
}
