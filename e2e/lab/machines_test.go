package lab_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
	labreport "github.com/tombola-live/tombola/internal/lab/report"
)

func sets(overrides ...string) (flags []string) {
	for _, override := range overrides {
		flags = append(flags, "--set", override)
	}
	return flags
}

func TestLinksAreSlowAndCutAsTheScenarioSays(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a network namespace needs root")
	}
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "run")
	run(t, "smoke", append(sets(
		"warmup_s=3", "duration_s=8", "settle_s=0", "channels.main.count=10", "workers.normal={count: 4, round_trip_ms: 100}",
		"faults.deaf={do: [cut], on: [gateway-1], from: [audience], direction: in, at_s: 3, for_s: 3}",
	), "--dir", dir)...)
	r, err := labreport.Build(dir)
	require.NoError(t, err)
	require.GreaterOrEqual(t, float64(r.DispatchMs.P50), 49.0, "a task is on its way for half of the round trip")
	require.GreaterOrEqual(t, float64(r.ListingMs.P50), 49.0, "and its result for the other half")
	require.Positive(t, r.ViewerFailures)

	saved, err := record.LoadRun(dir)
	require.NoError(t, err)
	require.Len(t, saved.Cuts, 1)
	cut := saved.Cuts[0]
	require.True(t, cut.Drops(record.Audience, "gateway-1"))
	require.False(t, cut.Drops("gateway-1", record.Audience))
	require.False(t, cut.Parts("gateway-1", "worker-1"))
	require.GreaterOrEqual(t, cut.Ended-cut.Began, 3*time.Second)
}

// sweep runs a fleet that carries 26 channels, with 5 and with 100.
func sweep(t *testing.T, overrides ...string) (s labreport.Sweep, err error) {
	file, plot := filepath.Join(t.TempDir(), "sweep.json"), filepath.Join(t.TempDir(), "sweep.svg")
	args := append([]string{"sweep", "../../scenarios/sweep-worker-cpu.yaml", "--knee", "5", "--report", file, "--plot", plot},
		sets(append(overrides, "warmup_s=2", "duration_s=4", "workers.normal.count=2", "sweep.over=[20]")...)...)
	output, failure := exec.CommandContext(t.Context(), filepath.Join(bin, "tombola-lab"), args...).CombinedOutput()
	t.Logf("%s", output)
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &s))
	require.Len(t, s.Points, 2)
	picture, err := os.ReadFile(plot)
	require.NoError(t, err)
	require.NotContains(t, string(picture), "NaN")
	return s, failure
}

func TestASweepShowsWhereGoodputLeavesTheLoad(t *testing.T) {
	t.Parallel()
	s, err := sweep(t)
	require.NoError(t, err)
	knee, over := s.Points[0], s.Points[1]
	require.Equal(t, []bool{true, false}, []bool{knee.Whole, over.Whole})
	require.Equal(t, []labreport.Number{2.5, 50, 20}, []labreport.Number{knee.GoodputPerS, over.OfferedPerS, over.OverKnee})
	require.Less(t, over.GoodputPerS, over.OfferedPerS)
}

func TestASweepStopsAPointThatTakesTooLongAndGoesOn(t *testing.T) {
	t.Parallel()
	// No run can start and end within a tenth of a second.
	s, err := sweep(t, "sweep.grace_s=0.1")
	require.Error(t, err)
	for _, p := range s.Points {
		require.False(t, p.Whole)
		require.Contains(t, p.Error, "was stopped after 6.1s")
	}
}
