package gatelink

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayed is a fleet whose gateways each answer after a round trip.
type delayed struct {
	*fleet
	trips map[string]time.Duration
}

func (d delayed) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(d.trips[r.Host])
	return d.fleet.RoundTrip(r)
}

func TestAnIngestProcessUsesAnotherRegionOnlyWhenItsOwnFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := delayed{newFleet("east-1", "east-2", "west-1", "west-2"), map[string]time.Duration{
			"east-1": time.Millisecond, "east-2": 3 * time.Millisecond, "west-1": 70 * time.Millisecond, "west-2": 70 * time.Millisecond,
		}}
		f.http.Transport = f
		batch := 0
		usedAfter := func(checkIns int) map[string]bool {
			for range checkIns {
				f.Announce(t.Context(), CheckIn{})
			}
			used := map[string]bool{}
			for i := range 40 {
				used[f.admitter(t, fmt.Sprint("channel-", batch, "-", i))] = true
			}
			batch++
			return used
		}
		east := map[string]bool{"east-1": true, "east-2": true}
		require.Equal(t, east, usedAfter(timesToJudge))

		f.trips["east-2"] = 300 * time.Millisecond
		require.Equal(t, east, usedAfter(60), "a minute of slow answers is no distance")

		f.troubles.Store("east-1", errDead)
		f.troubles.Store("east-2", errDead)
		require.Equal(t, map[string]bool{"west-1": true, "west-2": true}, usedAfter(1))
	})
}
