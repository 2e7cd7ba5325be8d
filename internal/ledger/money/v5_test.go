package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/testutil/replaylog"
)

// Commit 0855db6f played seeds of work, restores and redos, and then the stories of its tests of redo, with redos of each kind of change.
func TestReleasedRestoresAndRedosReplayToTheReleasedBytes(t *testing.T) {
	for _, name := range []string{"redos", "redo-stories"} {
		t.Run(name, func(t *testing.T) { requireReplay(t, "testdata/released-0855db6f-"+name+".gz") })
	}
}

// requireReplay goes on from each snapshot of a recorded log.
func requireReplay(t *testing.T, path string) {
	replaylog.RequireReplay(t, path, func() replaylog.Machine { return money.New() })
}

func TestWithdrawalsThatWaitedThroughTheUpgradeUnlockUnderIDsOfTheirOwn(t *testing.T) {
	replayed := money.New()
	for _, cmd := range []*moneyv1.Command{
		command(nil, shortRules()),
		command(admin, &pb.CreateAccountRequest{Name: "acme", Owner: key("acme")}),
		command(admin, &pb.FundAccountRequest{RequestId: "invoice", Account: "acme", Deposit: 9000}),
		command(as("acme"), &pb.WithdrawFundsRequest{RequestId: "first", Account: "acme", Deposit: 1000}),
		command(as("acme"), &pb.WithdrawFundsRequest{RequestId: "second", Account: "acme", Deposit: 1000}),
	} {
		cmd.Version = 5
		entry, err := proto.Marshal(cmd)
		require.NoError(t, err)
		require.NoError(t, replayed.Apply(entry).(money.Result).Err)
	}
	for _, m := range []*money.Machine{twinOf(t, replayed), replayed} {
		var ids []string
		m.Hook(money.Hooks{Unlocked: func(u *moneyv1.Unlock) { ids = append(ids, u.RequestId) }})
		w := emptyWorld(t, shortRules())
		w.m = m
		w.advance(w.rules.UnlockRounds)
		require.Equal(t, []string{"withdrawn-up-to-1000", "withdrawn-up-to-2000"}, ids)
	}
}
