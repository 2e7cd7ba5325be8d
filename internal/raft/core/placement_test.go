package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Only the first node has led all groups, so only it has learned that they are too many for one.
func TestTheSpreadRateOfANodeThatHasFailedStillCounts(t *testing.T) {
	const set, learned = 1 << 20, 1000
	c := &Core{spreadRate: set, peers: map[uint64]*peer{}}
	c.wanted.Members = []Member{{Name: "first"}, {Name: "never heard"}}
	c.meet("never heard")
	require.Equal(t, set, c.leastSpreadRate())

	first := c.meet("first")
	c.greeted(first, &Hello{SpreadRate: learned})
	c.ticks += 10 * aliveTicks
	require.False(t, c.alive(first))
	require.Equal(t, learned, c.leastSpreadRate())
}
