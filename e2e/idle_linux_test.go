package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// awaitIdleCause returns the status of the worker with that config, once its cause has the phrase.
func awaitIdleCause(t *testing.T, run func(*testing.T, ...string) exited, config, phrase string) (status worker.Status) {
	t.Helper()
	eventually(t, "a worker to be idle because "+phrase, func() bool {
		status = worker.Status{}
		run(t, "worker", "status", "--config", config, "--json").into(&status)
		return strings.Contains(status.IdleCause, phrase)
	})
	return status
}

func TestAWorkerSaysWhyItIsIdle(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	home := t.TempDir()
	config, join := filepath.Join(home, "tombola.yaml"), []string{"worker", "join", "--operator", "operator-1", "--home", home, "--rate"}
	n.tombola("operator", "fund", "operator-1", "--amount", "10000000", "--id", "bonds").ok()

	terms := n.tombola(append(join, "250", "--dry-run")...).ok()
	require.Regexp(t, `(?s)Going rates:? +100 to 100.*the rate decides it.*Bond.*may get no jobs`, terms)
	require.Len(t, n.inspect().Workers, 1, "it posted no bond")
	require.Contains(t, n.tombola(append(join, "250")...).ok(), terms)
	require.False(t, awaitIdleCause(t, tombola, config, "not running").Running)

	expensive := background(t, exec.Command(binary, "worker", "--config", config))
	require.True(t, awaitIdleCause(t, tombola, config, "rate of 250 is above every broadcaster's cap, of which the highest is 200").Running)
	require.Regexp(t, `Idle because:? +its rate of 250`, tombola(t, "worker", "status", "--config", config).ok())
	n.tombola(append(join, "100")...).ok()
	awaitIdleCause(t, tombola, config, "no channel is on air")
	awaitLog(t, n.Workers[0], 1, "this worker is idle", "no channel is on air")

	clone := t.TempDir()
	require.NoError(t, os.CopyFS(clone, os.DirFS(home)))
	require.NoError(t, os.Chmod(filepath.Join(clone, "worker.key"), 0o600))
	cloned := filepath.Join(clone, "tombola.yaml")
	background(t, exec.Command(binary, "worker", "--config", cloned))
	host, err := os.Hostname()
	require.NoError(t, err)
	awaitIdleCause(t, tombola, cloned, `duplicate: another process, on the machine "`+host)
	awaitIdleCause(t, tombola, config, "no channel is on air")

	expensive.Signal(syscall.SIGSTOP)
	awaitIdleCause(t, tombola, config, "stopped responding")
	expensive.Kill()
	awaitIdleCause(t, tombola, config, "not running")
	status := awaitIdleCause(t, tombola, cloned, "no channel is on air")
	n.tombola("engine", "approve", "builtin-0123456789abcdef", "--description", "another").ok()
	n.tombola("engine", "retire", status.RunningEngine.ID).ok()
	awaitIdleCause(t, tombola, cloned, "this machine has "+status.RunningEngine.ID)
}

func TestAWorkerSaysThatItsEngineHasNoReferee(t *testing.T) {
	t.Parallel()
	oldBuild, err := exec.LookPath("ffmpeg")
	require.NoError(t, err)
	machines := map[*cluster.Node]machine{}
	n := startNetwork(t, cluster.Spec{Engine: engine.FFmpeg, Ledgers: 1, Gateways: 1, Workers: 2, Customize: func(node *cluster.Node) {
		machines[node] = machine(t.TempDir())
		machines[node].install(t, oldBuild)
		node.Env = []string{"PATH=" + string(machines[node])}
	}})
	pioneer := n.Workers[0]
	machines[pioneer].install(t, secondBuild(t, oldBuild))
	machines[pioneer].tombola(t, "engine", "approve", "--dir", string(n.Folder)).ok()
	status := awaitIdleCause(t, tombola, pioneer.ConfigFile(), "no referee runs its engine")
	require.NotEqual(t, status.Engine, status.RunningEngine, "the shell has another ffmpeg than the worker")
	awaitLog(t, pioneer, 1, "this worker is idle", "no referee runs its engine, "+status.RunningEngine.ID)

	const users = `referees: 0, workers: 1 \(operator-1\)`
	require.Regexp(t, status.RunningEngine.ID+".*"+users, n.tombola("engine", "list").ok())
	require.Regexp(t, users+"\n\nTell those operators", n.tombola("engine", "retire", status.RunningEngine.ID).ok())
}

func TestWithoutTheLedgerAWorkersStatusDoesNotSayThatItHasNothing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	status := []string{"worker", "status", "--config", n.Workers[0].ConfigFile()}
	require.Regexp(t, `(?s)Bond +[1-9].*Actual earnings +0\n`, tombola(t, status...).ok())
	n.Ledgers[0].Kill()
	text := tombola(t, status...).ok()
	require.Regexp(t, `Actual earnings +unknown, and at least 0\n`, text)
	require.NotRegexp(t, "Bond|Rate", text)
}
