package lab

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

func TestTheKneeIsFoundFromAboveAndBelow(t *testing.T) {
	for _, from := range []int{3, 100} {
		s := scenario.Sweep{Key: "n", From: from, To: 10 * from, Step: 1.44, Precision: 1.1}
		for capacity := 0; capacity <= s.To; capacity++ {
			tried := map[int]bool{}
			knee, err := FindKnee(s, func(load int) (bool, error) {
				require.False(t, tried[load], "%d is tried twice", load)
				require.LessOrEqual(t, load, s.To)
				tried[load] = true
				return load <= capacity, nil
			})
			require.LessOrEqual(t, len(tried), 10)
			switch {
			case capacity == s.To:
				require.ErrorContains(t, err, "raise sweep.to")
			case capacity == 0 || err != nil && capacity < from/deepestFall:
				require.ErrorContains(t, err, "lower sweep.from")
			default:
				require.NoError(t, err)
				require.True(t, tried[knee] && knee <= capacity && float64(capacity) < s.Precision*float64(knee), "%d for %d", knee, capacity)
			}
		}
	}
}
