package ledger_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/cli"
	"github.com/tombola-live/tombola/proof"
)

func TestStaffCancelNoWithdrawalFromBeforeARestoreUnlessTheySayThatItIsUnpaid(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.WithdrawFunds(n.ctx, &pb.WithdrawFundsRequest{RequestId: "payout", Account: "acme", Deposit: 1000}))
	n.stopAll()
	n.restore(n.replay("ledger-?"), ".lost")
	require.NoError(t, n.admin.Save(n.path("admin.key")))
	says := func(text string, unlocking int, verb string, flags ...string) {
		var out bytes.Buffer
		cli.Main(n.ctx, append([]string{"account", verb, "acme", "--network", n.path("network.json"), "--key", n.path("admin.key")}, flags...), &out, &out)
		require.Contains(t, out.String(), text)
		require.EqualValues(t, unlocking, must(n.admin.GetAccount(n.ctx, &pb.GetAccountRequest{Account: "acme"})).Unlocking)
	}
	says("may have been paid", 1000, "set-owner", "--owner", proof.NewSigner().Key().String(), "--reason", "lost")
	says("may have been paid", 1000, "cancel-withdrawals")
	says("may have been paid", 1000, "cancel-withdrawals", "--id", "payout")
	says("needs --id", 1000, "cancel-withdrawals", "--not-paid")
	says("Cancelled", 0, "cancel-withdrawals", "--id", "payout", "--not-paid")
}
