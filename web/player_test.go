package web

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/tier"
)

func TestThePlayerHedgesASilentGateway(t *testing.T) { runCases(t, "testdata/failover.js") }

func TestThePlayerJoinsAndPacesParts(t *testing.T) { runCases(t, "testdata/parts.js") }

func TestThePlayerEndsEachBreakThatItStarts(t *testing.T) { runCases(t, "testdata/adbreaks.js") }

func runCases(t *testing.T, script string) {
	tier.System(t)
	out, err := exec.CommandContext(t.Context(), "node", script).CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Contains(t, string(out), "all passed")
}
