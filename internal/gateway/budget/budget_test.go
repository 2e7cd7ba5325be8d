package budget_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
)

// grab takes all that an owner can get, and returns how much that was.
func grab(b *budget.Budget, owner string) (h *budget.Hold, bytes int) {
	for h = b.Hold(owner); h.Grow(1) == nil; {
		bytes++
	}
	return h, bytes
}

func TestAHoldThatIsPaidForGrowsOnAFullBudgetButNotWithoutEnd(t *testing.T) {
	b := budget.New(1000)
	paid := b.Hold("paid")
	require.NoError(t, paid.Grow(10))
	paid.PaidFor()
	for i := range 10 {
		grab(b, fmt.Sprint("greedy-", i))
	}
	require.ErrorIs(t, b.Hold("paid").Grow(1), budget.ErrFull)
	require.NoError(t, paid.Grow(100))
	require.ErrorIs(t, paid.Grow(100), budget.ErrFull)
	require.ErrorIs(t, b.Hold("new").Grow(1), budget.ErrFull, "nothing starts until the overdraft is repaid")
}

// An encoder's frames are held by its connection and its segmenter before they are a part of the segment.
func TestBuffersThatFeedASegmentThatIsPaidForGrowOnAFullBudget(t *testing.T) {
	b := budget.New(1000)
	frames, paid := b.Hold("encoder"), b.Hold("encoder")
	require.NoError(t, frames.Grow(10))
	require.NoError(t, paid.Grow(10))
	for i := range 10 {
		grab(b, fmt.Sprint("greedy-", i))
	}
	require.ErrorIs(t, frames.Grow(50), budget.ErrFull)
	paid.PaidFor()
	require.NoError(t, frames.Grow(50))
	paid.Release()
	require.ErrorIs(t, frames.Grow(50), budget.ErrFull)
}

func TestAnOwnerLeavesAsMuchAsItTakes(t *testing.T) {
	b := budget.New(1000)
	first, got := grab(b, "first")
	require.Equal(t, 500, got)
	require.ErrorIs(t, b.Hold("first").Grow(1), budget.ErrFull, "a second hold is no way round")
	second, got := grab(b, "second")
	require.Equal(t, 250, got)

	part := first.Split(100)
	first.Release()
	require.Equal(t, 350, b.Used())
	part.Share()
	part.Release()
	require.Equal(t, 350, b.Used())
	part.Release()
	second.Release()
	require.Zero(t, b.Used())
}

func TestReservationsStandAgainstAnyLoad(t *testing.T) {
	b := budget.New(1000)
	b.Reserve("on air", 100)
	for i := range 100 {
		b.Reserve(fmt.Sprint(i), 1000)
		grab(b, fmt.Sprint(i))
	}
	reserved, err := b.Hold("on air").Check(100)
	require.True(t, reserved)
	require.NoError(t, err)
	require.NoError(t, b.Hold("on air").Grow(100))
	require.LessOrEqual(t, b.Used(), 1000)
}

func TestAReservationLapsesUnlessItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := budget.New(1000)
		b.SetAside("viewers", 100)
		b.Reserve("gone", 200)
		b.Reserve("shrunk", 200)
		for range 25 {
			time.Sleep(2 * time.Second)
			b.Reserve("shrunk", 100)
		}
		_, got := grab(b, "new")
		require.Equal(t, (1000-100-100)/2, got)
	})
}
