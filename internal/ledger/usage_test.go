package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
)

// A report of many channels takes several calls to the ledger.
func TestAReportOfUsageHasEveryChannelOfItsPage(t *testing.T) {
	const channels = 2100
	n := newNetwork(t)
	name := func(i int) string { return fmt.Sprintf("c%04d", i) }
	var creations errgroup.Group
	creations.SetLimit(100)
	for i := range channels {
		creations.Go(func() error {
			return second(n.admin.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: name(i), Account: "acme", StreamKeyHash: make([]byte, 32)}))
		})
	}
	require.NoError(t, creations.Wait())
	staff := manage.New(n.public, n.admin.Identity)
	defer staff.Close()
	for limit, want := range map[uint32]struct {
		channels int
		next     string
	}{0: {channels, ""}, 1: {1, name(0)}, 1000: {1000, name(999)}, 1500: {1500, name(1499)}, 3000: {channels, ""}} {
		usage := must(staff.Usage(n.ctx, manage.UsageQuery{Page: manage.Page{Limit: limit}}))
		require.Len(t, usage.Channels, want.channels)
		require.Equal(t, []string{name(want.channels - 1), want.next}, []string{usage.Channels[want.channels-1].Channel, usage.Next})
	}
}
