package lab

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

func TestBudgetsShareNoCoreWithEachOtherOrTheLab(t *testing.T) {
	budgets := []scenario.Budget{{Nodes: []string{"gateway-1"}, Cores: 1}, {Nodes: []string{"worker-1", "worker-2"}, Cores: 2}}
	pinned, rest, err := shareCores([]uint64{0, 1, 4, 5, 9}, budgets)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"gateway-1": "9", "worker-1": "4,5", "worker-2": "4,5"}, pinned)
	require.Equal(t, "0,1", rest)

	_, _, err = shareCores([]uint64{0, 1, 2}, budgets)
	require.ErrorContains(t, err, "asks for 3 cores")
}
