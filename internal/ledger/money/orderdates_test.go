package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestEachStretchOfRecordingAndEachStopIsDated(t *testing.T) {
	w := newWorld(t, shortRules())
	creation := w.must(as("acme"), creationWith("first")).(*pb.Channel).CreationId
	orders := func() *pb.ChannelOrders {
		return w.m.Retention(&pb.GetRetentionRequest{Account: "acme", Channel: "news", CreationId: creation, OrdersFromBroadcast: new(uint64(0))}).Orders
	}
	record := func(on bool) {
		w.unixMs += 1000
		w.must(as("acme"), w.settingsUpdate(&pb.ChannelSettings{Recording: &pb.RecordingSettings{Automatic: &on}}))
	}
	require.Empty(t, orders().Recorded)
	for range 4 {
		record(true)
		record(true)
		record(false)
	}
	record(true)
	var last int64
	require.Len(t, orders().Recorded, 5)
	for _, stretch := range orders().Recorded[:4] {
		require.True(t, last < stretch.FromUnixMs && stretch.FromUnixMs < stretch.UntilUnixMs, "%v follows %d", stretch, last)
		last = stretch.UntilUnixMs
	}
	require.Zero(t, orders().Recorded[4].UntilUnixMs)
	require.Empty(t, orders().StoppedUnixMs)

	w.unixMs += 1000
	rekeyed := w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", StreamKeyHash: key("second")}).(*pb.Channel)
	require.Equal(t, key("first"), rekeyed.FormerKeyHash)
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Suspended: new(true)})
	require.Len(t, orders().StoppedUnixMs, 1)
	require.Len(t, orders().SuspendedUnixMs, 1)
	require.Greater(t, orders().StoppedUnixMs[0], last)
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Suspended: new(false)})
	w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Suspended: new(true)})
	w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Suspended: new(false), End: true})
	require.Len(t, orders().StoppedUnixMs, 2)
	require.Len(t, orders().SuspendedUnixMs, 2)

	for range 40 {
		record(false)
		record(true)
	}
	require.Len(t, orders().Recorded, 18, "a channel's record is bounded")
}

func TestNoStretchOfRecordingCoversASuspension(t *testing.T) {
	w := newWorld(t, shortRules())
	creation := w.must(as("acme"), creationWith("first")).(*pb.Channel).CreationId
	w.must(as("acme"), w.settingsUpdate(&pb.ChannelSettings{Recording: &pb.RecordingSettings{Automatic: new(true)}}))
	stretches := func() []*pb.Period {
		return w.m.Retention(&pb.GetRetentionRequest{Account: "acme", Channel: "news", CreationId: creation, OrdersFromBroadcast: new(uint64(0))}).Orders.Recorded
	}
	suspend := func(suspended bool) {
		w.unixMs += 1000
		w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Suspended: &suspended})
	}
	suspend(true)
	suspend(true)
	require.Len(t, stretches(), 1)
	require.NotZero(t, stretches()[0].UntilUnixMs)
	suspend(false)
	require.Len(t, stretches(), 2)
	require.GreaterOrEqual(t, stretches()[1].FromUnixMs-stretches()[0].UntilUnixMs, int64(2000))
	require.Zero(t, stretches()[1].UntilUnixMs)

	suspendAccount := func(suspended bool) {
		w.unixMs += 1000
		w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Suspended: &suspended})
	}
	suspendAccount(true)
	require.NotZero(t, stretches()[1].UntilUnixMs)
	suspendAccount(true)
	suspendAccount(false)
	suspendAccount(false)
	require.Len(t, stretches(), 3)
	require.EqualValues(t, 2000, stretches()[2].FromUnixMs-stretches()[1].UntilUnixMs)
	require.Zero(t, stretches()[2].UntilUnixMs)
}

func TestAnAccountThatWasSuspendedUnderVersion8IsNotRecordedUntilItIsResumed(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.goBackTo(8)
		s.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("first"), Settings: &pb.ChannelSettings{Recording: &pb.RecordingSettings{Automatic: new(true)}}})
		s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", Suspended: new(true)})
		s.goBackTo(9)
		stretches := func() []*pb.Period {
			return s.m.Retention(&pb.GetRetentionRequest{Account: "acme", Channel: "news", CreationId: s.channel("news").CreationId, OrdersFromBroadcast: new(uint64(0))}).Orders.Recorded
		}
		require.Empty(t, stretches())
		s.unixMs += 60_000
		resumed := s.unixMs
		s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", Suspended: new(false)})
		require.Len(t, stretches(), 1)
		require.GreaterOrEqual(t, stretches()[0].FromUnixMs, resumed)
	})
}
