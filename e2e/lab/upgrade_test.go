package lab_test

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/nextversion"
	"github.com/tombola-live/tombola/internal/testutil/programs"
)

var upgrade = flag.String("upgrade", "upgrade-kills", "the scenario to run with a made-up next release")

func TestAnUpgradeOnAirLosesNothingThoughNodesAreKilled(t *testing.T) {
	t.Parallel()
	run(t, *upgrade, "--strict", "--next", nextversion.Build(t, "tombola", "tombola-lab"))
}

// The last release's own lab founds the network, sends the load and judges the record. This build is its next release.
func TestTheLastReleaseUpgradesOnAirAndGoesBack(t *testing.T) {
	t.Parallel()
	lab := exec.CommandContext(t.Context(), "bin/tombola-lab", "run", "scenarios/upgrade-platform.yaml", "--strict", "--next", bin)
	lab.Dir = programs.BuildLastRelease(t) // Today's scenarios may have keys that it does not know.
	output, err := lab.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
}
