package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/proof"
)

// The referee's disk stalls, and it reaches only the gateway that files last. Another gateway loses the ledger just before
// the conviction, and its last task to the cheat trickles down a slow line.
func TestTheLongestWayOfABanIsUnderTenSeconds(t *testing.T) {
	const diskPatience, betweenReads = 500 * time.Millisecond, 250 * time.Millisecond
	found := time.Now()
	lastTurn := filingTurn(proof.Key{}, "last", make([]*v1.Gateway, 340))
	convicted := found.Add(diskPatience + time.Duration(lastTurn)*betweenReads)
	s := scheduler.New(nil, nil)
	s.Fresh(convicted.Add(registry.MaxAge))
	require.Less(t, s.LastDeparture().Add(lastTaskArrives).Sub(found), 10*time.Second)
}
