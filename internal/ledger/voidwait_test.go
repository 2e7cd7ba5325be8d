package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARoundWaitsOnlyForAGatewayThatStillReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = time.Second
		var v voidWait
		v.note("slow", 7)
		v.note("quick", 12)
		require.False(t, v.holds(6, round))
		require.True(t, v.holds(7, round))

		time.Sleep(2*round + reportGrace)
		v.note("quick", 12)
		require.True(t, v.holds(7, round))
		time.Sleep(time.Millisecond)
		require.False(t, v.holds(7, round), "the slow gateway has died")

		require.True(t, v.holds(12, round))
		v.note("quick", 0)
		require.False(t, v.holds(12, round), "it has closed its books")
	})
}

func TestADrawThatAGatewayNeverSettlesPutsOffNoLaterRound(t *testing.T) {
	var v voidWait
	v.note("stuck", 7)
	require.True(t, v.holds(7, time.Hour))
	require.False(t, v.holds(8, time.Hour))
}
