package programs

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const lastRelease = "1dcd928f"

// BuildLastRelease returns its checkout, with the programs in bin/. It skips the test in a clone that lacks that commit.
func BuildLastRelease(t *testing.T) string {
	t.Helper()
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", lastRelease).Run() != nil {
		t.Skipf("it needs a clone that has commit %s", lastRelease)
	}
	dir := t.TempDir()
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2" && cd "$2" && nice -n 19 go build -trimpath -o bin/ ./cmd/...`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", lastRelease, dir).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return dir
}
