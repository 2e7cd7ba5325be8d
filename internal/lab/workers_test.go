package lab

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

func TestAWorkerThatThePlanNamesHasItsOwnProcess(t *testing.T) {
	resolved, err := scenario.Resolve("../../scenarios/smoke.yaml", []string{
		"workers.wrong={count: 1, strategy: wrong}", "faults.freeze={do: [pause], on: [worker-2]}", "cpus.slow={on: [worker-5]}",
	})
	require.NoError(t, err)
	plan, err := scenario.PlanOf(resolved)
	require.NoError(t, err)
	alone := singledOut(plan)
	maps.DeleteFunc(alone, func(_ string, is bool) bool { return !is })
	require.Equal(t, []string{"referee-1", "worker-17", "worker-2", "worker-5"}, slices.Sorted(maps.Keys(alone)))
}

func TestNoWorkersShareAProcessAtRealSizes(t *testing.T) {
	for _, name := range []string{"full-bitrate", "full-bitrate-rtmp", "real-size-base"} {
		resolved, err := scenario.Resolve("../../scenarios/"+name+".yaml", nil)
		require.NoError(t, err)
		plan, err := scenario.PlanOf(resolved)
		require.NoError(t, err)
		require.NotContains(t, slices.Collect(maps.Values(singledOut(plan))), false, name)
	}
}
