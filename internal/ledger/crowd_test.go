package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Too many calls on one HTTP/2 connection once deadlocked it.
func TestAThousandCallsAtOnceAllLand(t *testing.T) {
	n := newNetwork(t)
	before := n.account()
	var calls errgroup.Group
	for range 1000 {
		calls.Go(func() error {
			_, err := n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: before.Name, Deposit: 1})
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.Equal(t, before.Deposit+1000, n.account().Deposit)
}
