package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestAnOwnerCannotEscapeASuspension(t *testing.T) {
	w := newWorld(t, shortRules())
	news := func() *pb.Channel { return &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key(w.id())} }
	w.must(as("acme"), news())
	w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Suspended: new(true)})
	w.refused(money.Denied, as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Suspended: new(false)})

	deletion := &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Delete: true}
	w.must(as("acme"), deletion)
	w.refused(money.Unknown, as("acme"), w.settingsUpdate(nil))
	again := w.must(as("acme"), news()).(*pb.Channel)
	require.True(t, again.Suspended)
	require.EqualValues(t, 2, again.Ends)
	require.False(t, w.must(as("acme"), deletion).(*pb.Channel).Deleted, "a late retry must not delete the new channel")
}

func TestDeletingAnAccountLosesNothing(t *testing.T) {
	w := newWorld(t, shortRules())
	deletion := func(name string) *pb.UpdateAccountRequest {
		return &pb.UpdateAccountRequest{RequestId: w.id(), Account: name, Delete: true}
	}
	w.must(admin, &pb.FundAccountRequest{RequestId: w.id(), Account: "acme", Deposit: 1})
	w.refused(money.Unmet, admin, deletion("acme"))

	w.must(admin, &pb.CreateAccountRequest{Name: "brief", Owner: key("brief")})
	w.must(as("brief"), &pb.Channel{Name: "news", Account: "brief", StreamKeyHash: key("k")})
	w.refused(money.Unmet, admin, deletion("brief"))
	w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Delete: true})
	w.must(admin, deletion("brief"))
	w.refused(money.Unknown, admin, &pb.FundAccountRequest{RequestId: w.id(), Account: "brief", Deposit: 1})
	w.refused(money.Taken, admin, &pb.CreateAccountRequest{Name: "brief", Owner: key("acme")})
	w.refused(money.Taken, as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("k")})
}
