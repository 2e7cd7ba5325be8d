package lab_test

import (
	"flag"
	"testing"

	"github.com/tombola-live/tombola/internal/testutil/nextversion"
)

var upgrade = flag.String("upgrade", "upgrade-kills", "the scenario to run with a made-up next release")

func TestAnUpgradeOnAirLosesNothingThoughNodesAreKilled(t *testing.T) {
	t.Parallel()
	run(t, *upgrade, "--strict", "--next", nextversion.Build(t, "tombola", "tombola-lab"))
}
