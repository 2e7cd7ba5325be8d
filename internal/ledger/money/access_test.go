package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestAChannelThatStaffCreateStartsWithTheLimitsThatTheyLeaveOut(t *testing.T) {
	w := newWorld(t, shortRules())
	create := func(name string, settings *pb.ChannelSettings) *pb.Channel {
		return w.must(admin, &pb.Channel{Name: name, Account: "acme", StreamKeyHash: key(w.id()), Settings: settings}).(*pb.Channel)
	}
	limits := &pb.ChannelSettings{MaxKbps: new(uint32(8000)), MaxFrameRate: new(uint32(30))}
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Limits: limits})

	c := create("news", &pb.ChannelSettings{MaxFrameRate: new(uint32(0))})
	require.EqualValues(t, 8000, c.Settings.GetMaxKbps())
	require.Zero(t, c.Settings.GetMaxFrameRate())
	w.refused(money.Denied, as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Settings: &pb.ChannelSettings{MaxKbps: new(uint32(8001))}})

	deleted := w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Delete: true}).(*pb.Channel)
	require.Positive(t, deleted.AccessVersion, "the playlist group is told")
	c = create("news", nil)
	require.True(t, c.Recreated)
	require.EqualValues(t, 30, c.Settings.GetMaxFrameRate())
}

func TestACustomersNewSigningKeyCountsAsAnEdit(t *testing.T) {
	w := newWorld(t, shortRules())
	edit := w.m.EditOf(command(&moneyv1.Caller{Admin: true, Tenant: true}, &pb.CreateSigningKeyRequest{Account: "acme"}))
	require.Equal(t, w.m.EditOf(command(as("acme"), &pb.SetRateCapRequest{Account: "acme"})), edit)
	require.NotEmpty(t, edit.Record)
}
