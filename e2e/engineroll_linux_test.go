package e2e

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

func TestStaffSeeWhoIsStrandedWhenTheOnlyRefereeMoves(t *testing.T) {
	t.Parallel()
	oldBuild, err := exec.LookPath("ffmpeg")
	require.NoError(t, err)
	machines := map[*cluster.Node]machine{}
	n := startNetwork(t, cluster.Spec{Engine: engine.FFmpeg, Ledgers: 1, Gateways: 1, Workers: 2, Customize: func(node *cluster.Node) {
		machines[node] = machine(t.TempDir())
		machines[node].install(t, oldBuild)
		node.Env = []string{"PATH=" + string(machines[node])}
	}})
	var before, after engine.Build
	n.tombola("engine", "show", "--json").into(&before)
	pioneer, newBuild := machines[n.Workers[0]], secondBuild(t, oldBuild)
	pioneer.install(t, newBuild)
	pioneer.tombola(t, "engine", "show", "--json", "--dir", string(n.Folder)).into(&after)
	pioneer.tombola(t, "engine", "approve", "--dir", string(n.Folder)).ok()
	stranded := func(operator string, build engine.Build) {
		t.Helper()
		row := regexp.MustCompile(fmt.Sprintf(`IDLE WORKER .*\n\w+ +%s +\d+ +%s +.*referee.*\n(\n|$)`, operator, build.ID))
		eventually(t, operator+" alone to be shown idle", func() bool { return row.MatchString(n.tombola("status").ok()) })
		require.Contains(t, fmt.Sprint(n.status().Alerts), build.ID)
		require.Regexp(t, build.ID+` .* referees: 0, workers: 1 \(`+operator+`\)`, n.tombola("engine", "list").ok())
	}

	stranded("operator-1", after)
	machines[n.Referees[0]].install(t, newBuild)
	stranded("operator-2", before)
	awaitIdleCause(t, tombola, n.Workers[1].ConfigFile(), "no referee runs its engine")
	require.Contains(t, n.tombola("engine", "retire", before.ID).ok(), "operator-2")
}
