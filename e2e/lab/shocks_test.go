package lab_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each file is a small version of the scenario of its name.
func TestShocksCostNoMoreThanTheyMust(t *testing.T) {
	files, err := filepath.Glob("testdata/*.yaml")
	require.NoError(t, err)
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".yaml")
		if name == "small" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), filepath.Join(bin, "tombola-lab"), "run", file, "--strict").CombinedOutput()
			if err != nil && os.Geteuid() != 0 && strings.Contains(string(output), "needs root") {
				t.Skipf("%s", output)
			}
			t.Logf("%s", output)
			require.NoError(t, err)
		})
	}
}
