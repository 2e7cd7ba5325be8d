// Package lab_test runs the scenarios that fit a small machine.
package lab_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/testutil/programs"
)

var bin string

func TestMain(m *testing.M) {
	// A scenario fits two cores, and gets three. The -parallel flag still overrides this.
	_ = flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/3)))
	var remove func()
	bin, remove = programs.Folder()
	defer remove()
	m.Run()
}

type report struct {
	Segments, Incomplete int
	Cheats               struct {
		Strategies map[string]struct {
			Sample struct {
				Guessed int
				High    float64
			}
		}
	}
}

// run fails the test on a broken promise or a crashed node.
func run(t *testing.T, scenario string, flags ...string) (r report) {
	file := filepath.Join(t.TempDir(), "report.json")
	args := append([]string{"run", "../../scenarios/" + scenario + ".yaml", "--report", file}, flags...)
	output, err := exec.CommandContext(t.Context(), filepath.Join(bin, "tombola-lab"), args...).CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &r))
	return r
}

func TestSmoke(t *testing.T) {
	t.Parallel()
	r := run(t, "smoke")
	require.Equal(t, 1500, r.Segments)
	require.Zero(t, r.Incomplete)
}

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	t.Parallel()
	var flags []string
	if os.Geteuid() != 0 {
		t.Log("no node is cut off, since that needs root")
		for _, series := range []string{"gateways", "ledgers", "workers"} {
			flags = append(flags, "--set", "faults."+series+".do=[kill, stop, pause, wipe, old-disk, wrong-clock]")
		}
	}
	r := run(t, "random-faults", flags...)
	require.Less(t, r.Incomplete, r.Segments/2, "a network that lists nothing keeps its promises too easily")
}

// predictedRate is how often jobs that look unchecked are checked; the scenario shows the sum.
const predictedRate = 0.031

func TestTheSampleDoesNotLeak(t *testing.T) {
	t.Parallel()
	groups := run(t, "sample-leak").Cheats.Strategies
	for _, name := range []string{"guessing", "timing"} {
		require.Greater(t, groups[name].Sample.Guessed, 800, name)
		require.GreaterOrEqual(t, groups[name].Sample.High, predictedRate, name)
	}
}

func TestALeakyBuildIsCaught(t *testing.T) {
	t.Parallel()
	paysChecksFromTheSameBook := mutant.Build(t, "./cmd/tombola", mutant.Edit{
		File: "internal/gateway/payments/payments.go", Old: "p.cut(a, a.pool(rerun),", New: "p.cut(a, a.pool(false),",
	})
	sample := run(t, "sample-leak", "--tombola", paysChecksFromTheSameBook).Cheats.Strategies["guessing"].Sample
	require.Greater(t, sample.Guessed, 800)
	require.Less(t, sample.High, predictedRate)
}
