package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestATransfersIDIsNeverUsableTwice(t *testing.T) {
	w := newWorld(t, shortRules())
	transfers := func(funder *moneyv1.Caller) {
		// An owner cannot use up an invoice's id.
		w.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: "17", Account: "acme", Deposit: 3})
		w.must(funder, &pb.FundAccountRequest{RequestId: "17", Account: "acme", Deposit: 5})
		w.must(as("op"), &pb.WithdrawEarningsRequest{RequestId: "17", Operator: "op", Amount: 7})
		w.must(funder, &pb.FundOperatorRequest{RequestId: "17", Operator: "op", Amount: 11})
		require.EqualValues(t, funds+5-3, w.account("acme").Deposit)
		require.EqualValues(t, 8*bond+11-7, w.operator("op").Balance)
	}
	w.serial = 1000
	transfers(admin)
	for range 1100 {
		for _, caller := range []*moneyv1.Caller{admin, as("acme")} {
			w.must(caller, &pb.SetRateCapRequest{RequestId: w.id(), Account: "acme"})
		}
		w.must(as("op"), w.join("op", "w0", 0))
	}
	require.NoError(t, w.m.Restore(w.m.Snapshot()))
	transfers(admin)
	transfers(&moneyv1.Caller{Key: key("another admin"), Admin: true})
	w.refused(money.Taken, admin, &pb.FundAccountRequest{RequestId: "17", Account: "acme", Deposit: 6})
}

func TestADeletedAccountsNameIsNeverUsedAgain(t *testing.T) {
	w := emptyWorld(t, shortRules())
	create := &pb.CreateAccountRequest{Name: "brief", Owner: key("brief")}
	w.must(admin, create)
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "brief", Delete: true})
	w.refused(money.Taken, admin, create)
}

func TestAKeyOfSmallOrderCannotBeRegistered(t *testing.T) {
	w := newWorld(t, shortRules())
	zeros := make([]byte, 32)
	join, run := w.join("op", "", 0), start("g0")
	join.Request.Worker, run.Run = zeros, zeros
	w.refused(money.Invalid, admin, &pb.CreateAccountRequest{Name: "weak", Owner: zeros})
	w.refused(money.Invalid, admin, &pb.CreateOperatorRequest{Name: "weak", Key: zeros})
	w.refused(money.Invalid, as("op"), join)
	w.refused(money.Invalid, gateway("g0"), run)
}

func TestAnOwnerCannotUndoWhatStaffSet(t *testing.T) {
	w := newWorld(t, shortRules())
	news := func(settings *pb.ChannelSettings) *pb.Channel {
		return &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key(w.id()), Settings: settings}
	}
	w.must(as("acme"), news(&pb.ChannelSettings{MaxKbps: new(uint32(100))}))
	w.must(as("acme"), w.settingsUpdate(&pb.ChannelSettings{MaxKbps: new(uint32(0))}))
	staffs := &pb.ChannelSettings{MaxPixels: new(uint32(1000)), MaxFrameRate: new(uint32(30)), MaxKbps: new(uint32(3000)), Priority: new(int32(-2))}
	w.must(admin, w.settingsUpdate(staffs))
	looser := []*pb.ChannelSettings{{MaxPixels: new(uint32(0))}, {MaxFrameRate: new(uint32(31))}, {MaxKbps: new(uint32(3001))}, {Priority: new(int32(0))}}
	for _, settings := range looser {
		w.refused(money.Denied, as("acme"), w.settingsUpdate(settings))
	}
	w.must(as("acme"), w.settingsUpdate(&pb.ChannelSettings{MaxKbps: new(uint32(1)), Priority: new(int32(-9))}))
	w.must(as("acme"), w.settingsUpdate(staffs))

	w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Delete: true})
	for _, settings := range looser {
		w.refused(money.Denied, as("acme"), news(settings))
	}
	require.Equal(t, staffs.String(), w.must(as("acme"), news(nil)).(*pb.Channel).Settings.String())

	w.must(admin, w.settingsUpdate(&pb.ChannelSettings{MaxKbps: new(uint32(0))}))
	w.must(as("acme"), w.settingsUpdate(&pb.ChannelSettings{MaxKbps: new(uint32(9000))}))
}
