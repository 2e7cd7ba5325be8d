package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// See journal/decisions/overload/what-a-shortage-costs.md.
func TestOneExpensiveLadderAmongSingleRenditionsDoesNotSetTheCapacity(t *testing.T) {
	const symptom = "one ladder has set the capacity"
	if knownbug.Fails(t, symptom) {
		return
	}
	m, now := &meter{cores: 6}, time.Unix(1e9, 0)
	for range 10 {
		m.observe(now, 4, 620, 2*time.Second, 8*1240*time.Millisecond)
		for range 25 {
			m.observe(now, 1, 190, 2*time.Second, 380*time.Millisecond)
		}
	}
	require.Greater(t, float64(m.capacity()), 2000.0, symptom)
}
