package lab_test

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/nextversion"
)

var upgrade = flag.String("upgrade", "upgrade-kills", "the scenario to run with a made-up next release")

const lastRelease = "6ed46092"

func TestAnUpgradeOnAirLosesNothingThoughNodesAreKilled(t *testing.T) {
	t.Parallel()
	run(t, *upgrade, "--strict", "--next", nextversion.Build(t, "tombola", "tombola-lab"))
}

// The last release's own lab founds the network, sends the load and judges the record. This build is its next release.
func TestTheLastReleaseUpgradesOnAirAndGoesBack(t *testing.T) {
	t.Parallel()
	lab := exec.CommandContext(t.Context(), "bin/tombola-lab", "run", "scenarios/upgrade-platform.yaml", "--strict", "--next", bin)
	lab.Dir = buildLastRelease(t) // Today's scenarios may have keys that it does not know.
	output, err := lab.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
}

// buildLastRelease returns its checkout, with the programs in bin/.
func buildLastRelease(t *testing.T) string {
	t.Helper()
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", lastRelease).Run() != nil {
		t.Skipf("it needs a clone that has commit %s", lastRelease)
	}
	dir := t.TempDir()
	const script = `git -C ../.. archive "$1" | tar -x -C "$2" && cd "$2" && nice -n 19 go build -trimpath -o bin/ ./cmd/...`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", lastRelease, dir).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return dir
}
