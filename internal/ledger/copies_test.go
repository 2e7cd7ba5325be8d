package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/client"
)

func TestAGatewayIsAwaitedUntilItsCopyHasAChangeOrHasLapsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var copies gatewayCopies
		present := []string{"a", "b"}
		copies.note(1, "a", 7)
		require.Equal(t, []string{"b"}, copies.behind(7, present), "it may have a copy from the last leader")
		time.Sleep(client.SyncLease - time.Millisecond)
		copies.note(1, "absent", 6)
		require.ElementsMatch(t, []string{"a", "b", "absent"}, copies.behind(8, present))
		time.Sleep(time.Millisecond)
		require.Equal(t, []string{"absent"}, copies.behind(8, present))

		copies.lead(3)
		require.ElementsMatch(t, present, copies.behind(7, present), "another node has led since")
	})
}
