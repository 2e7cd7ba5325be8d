package rank

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACutOffRefusesByPriorityAndThenFromTheNewest(t *testing.T) {
	inOrder := []Rank{Of("a", 1, 9), Of("b", 1, 0), Of("c", 0, 1), Of("d", 0, 2), Of("e", 0, 0), Of("f", -1, 1)}
	for i, first := range inOrder {
		require.False(t, CutOff{}.Refuses(first))
		require.Equal(t, From(first), Stricter(CutOff{}, From(first)))
		require.Equal(t, From(first), Stricter(From(first), CutOff{}))
		for j, other := range inOrder {
			require.Equal(t, j >= i, From(first).Refuses(other), "%d from %d", j, i)
			require.Equal(t, From(inOrder[min(i, j)]), Stricter(From(first), From(other)))
		}
	}
}

func TestChannelsThatStartTogetherCanBeCutApart(t *testing.T) {
	require.NotZero(t, Of("a", 0, 1).Compare(Of("b", 0, 1)))
}
