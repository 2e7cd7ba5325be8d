package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnEstimateThatMissesAShortageIsBelievedOnlyOnce(t *testing.T) {
	g := gauge{Reading: Reading{Estimate: 200}, good: knownGood{demand: 170, estimate: 200}}
	g.cut(time.Now(), 170, 100)
	g.restoreKnownGood(time.Now())
	require.Greater(t, g.limit, 170.0)
	g.cut(time.Now(), 170, 100)
	g.restoreKnownGood(time.Now())
	require.InDelta(t, 100, g.limit, 0)
}
