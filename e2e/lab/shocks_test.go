package lab_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// Each file is a small version of the scenario of its name, and takes under a core. So they run side by side, and before the other tests.
func TestShocksCostNoMoreThanTheyMust(t *testing.T) {
	files, err := filepath.Glob("testdata/*.yaml")
	require.NoError(t, err)
	var shocks errgroup.Group
	shocks.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".yaml")
		if name == "small" {
			continue
		}
		shocks.Go(func() error {
			t.Run(name, func(t *testing.T) {
				output, err := exec.CommandContext(t.Context(), filepath.Join(bin, "tombola-lab"), "run", file, "--strict").CombinedOutput()
				if err != nil && os.Geteuid() != 0 && strings.Contains(string(output), "needs root") {
					t.Skipf("%s", output)
				}
				t.Logf("%s", output)
				require.NoError(t, err)
			})
			return nil
		})
	}
	require.NoError(t, shocks.Wait())
}
