package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func (w *world) settingsUpdate(settings *pb.ChannelSettings) *pb.UpdateChannelRequest {
	return &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Settings: settings}
}

func TestAnUpdateChangesOnlyTheSettingsThatItNames(t *testing.T) {
	w := newWorld(t, shortRules())
	set := func(settings *pb.ChannelSettings) *pb.ChannelSettings {
		return w.must(as("acme"), w.settingsUpdate(settings)).(*pb.Channel).Settings
	}
	first := w.must(as("acme"), &pb.Channel{
		Name: "news", Account: "acme", StreamKeyHash: key("k"), Settings: &pb.ChannelSettings{SourceRendition: new(true)},
	}).(*pb.Channel)

	require.True(t, set(&pb.ChannelSettings{CheckPercent: new(uint32(100))}).GetSourceRendition())
	off := set(&pb.ChannelSettings{SourceRendition: new(false)})
	require.False(t, off.GetSourceRendition())
	require.EqualValues(t, 100, off.GetCheckPercent())
	require.True(t, first.Settings.GetSourceRendition(), "a record that was handed out never changes")

	for _, percent := range []uint32{4, 101} {
		w.refused(money.Invalid, as("acme"), w.settingsUpdate(&pb.ChannelSettings{CheckPercent: &percent}))
	}
	require.EqualValues(t, 100, set(nil).GetCheckPercent())
}
