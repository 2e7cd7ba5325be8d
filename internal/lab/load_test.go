package lab

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

func TestALoadIsFittedToTheWorkersCores(t *testing.T) {
	resolved, err := scenario.Resolve("../../scenarios/real-video-capacity.yaml", nil)
	require.NoError(t, err)
	plan, err := scenario.PlanOf(resolved)
	require.NoError(t, err)
	require.Equal(t, 7, plannedWorkerCores(plan))

	groups := plan.Scenario.Channels
	costs := map[scenario.Clip]float64{groups["720p30"].Clip: 1, groups["1080p60"].Clip: 3}
	require.Equal(t, map[string]int{"720p30": 6, "1080p60": 2}, scaleGroups(groups, costs, 12))
	require.Equal(t, map[string]int{"720p30": 4, "1080p60": 2}, scaleGroups(groups, costs, 10), "the cheap ones make up for the rounding")
	require.Equal(t, map[string]int{"720p30": 1, "1080p60": 1}, scaleGroups(groups, costs, 1))
}
