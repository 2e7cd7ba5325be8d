package web

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThePlayerHedgesASilentGateway(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "node", "testdata/failover.js").CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Contains(t, string(out), "all passed")
}
