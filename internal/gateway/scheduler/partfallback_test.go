package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPartsReturnSoonAfterAPassingTroubleAndNotDuringALastingOne(t *testing.T) {
	var checks lateChecks
	now := time.Now()
	for range mostLate + 1 {
		checks.count(now, true)
	}
	require.Equal(t, 10*time.Second, checks.wholeUntil.Sub(now))
	now = checks.wholeUntil.Add(segmentTime)
	checks.count(now, true)
	require.Equal(t, time.Minute, checks.wholeUntil.Sub(now))
}
