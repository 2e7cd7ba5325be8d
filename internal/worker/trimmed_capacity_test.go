package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Gateways stop trimming when workers say that they have room, so the room must be there for whole ladders.
func TestTrimmedLaddersDoNotRaiseTheCapacityPastWhatWholeOnesFit(t *testing.T) {
	const cores, ladderCost, ladderUses = 6, 620, 900 * time.Millisecond
	m, now := &meter{cores: cores}, time.Unix(1e9, 0)
	// It returns the cores that ladders would take of the capacity, after ten attempts a second.
	after := func(length time.Duration, observe func()) float64 {
		for end := now.Add(length); now.Before(end); now = now.Add(100 * time.Millisecond) {
			observe()
		}
		return float64(m.capacity()) / ladderCost * ladderUses.Seconds() / 2
	}
	whole := func() { m.observe(now, 4, ladderCost, 2*time.Second, ladderUses) }
	lowest := func(uses time.Duration) func() { return func() { m.observe(now, 1, 190, 2*time.Second, uses) } }

	usual := after(5*time.Second, whole)
	require.InEpsilon(t, usableShare*cores, usual, 0.01)
	require.InEpsilon(t, cores, after(25*time.Second, lowest(100*time.Millisecond)), 0.1)
	require.InEpsilon(t, usual/2, after(5*time.Second, lowest(550*time.Millisecond)), 0.01, "the machine has slowed")
	require.Greater(t, after(2*ladderHalfLife, lowest(100*time.Millisecond)), 2.5*usual, "old ladders do not bind for good")
	require.InEpsilon(t, cores, after(100*time.Millisecond, whole), 0.01, "one ladder brings the bound back")
}

func TestALadderOfTwoRenditionsBoundsTheCapacityToo(t *testing.T) {
	m, now := &meter{cores: 6}, time.Unix(1e9, 0)
	for range meterWindow {
		m.observe(now, 2, 500, 2*time.Second, time.Second)
	}
	for range 10 * meterWindow {
		m.observe(now, 1, 190, 2*time.Second, 100*time.Millisecond)
	}
	require.InEpsilon(t, 6000, float64(m.capacity()), 0.01)
}
