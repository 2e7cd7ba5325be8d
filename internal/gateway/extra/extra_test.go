package extra

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// carry lists 200 segments a second with one wait, and returns how many it could repeat if it wanted to repeat each.
func carry(b *Budget, seconds int, wait time.Duration, repeats bool) (repeated int) {
	for range 200 * seconds {
		time.Sleep(5 * time.Millisecond)
		if b.Listed(wait); repeats && b.Spend(Copy) {
			repeated++
		}
	}
	return repeated
}

func drain(b *Budget, kind Kind) (spent int) {
	for b.Spend(kind) {
		spent++
	}
	return spent
}

func TestOnlySegmentsThatAreOnTimePayForRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget()
		require.Equal(t, base/2, drain(b, Copy))
		require.True(t, b.Spent())
		require.InDelta(t, 0.05*2000+10, carry(b, 10, 50*time.Millisecond, true), 1)
		require.InDelta(t, 10, carry(b, 10, time.Second, true), 1)
	})
}

func TestALongCalmSavesUpNoFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget()
		carry(b, 120, 50*time.Millisecond, false)
		require.False(t, b.Spent())
		require.InDelta(t, base+0.05*2000, drain(b, Move), 2)
	})
}

func TestSearchesLeaveSomeForSegmentsAndThoseForMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget()
		require.Equal(t, []int{16, 16, 32}, []int{drain(b, Search), drain(b, Copy), drain(b, Move)})
	})
}
