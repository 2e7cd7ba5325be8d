package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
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

func TestAddedRenditionsNeedRoomAndTheirNames(t *testing.T) {
	w := newWorld(t, shortRules())
	w.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("k")})
	update := func(names ...string) *pb.UpdateChannelRequest {
		r := w.settingsUpdate(&pb.ChannelSettings{SourceRendition: new(true), AudioRendition: new(true)})
		for _, name := range names {
			r.Ladder = append(r.Ladder, &pb.Profile{Name: name, Height: 720, Kbps: 1})
		}
		return r
	}
	w.refused(money.Invalid, as("acme"), update("source"))
	w.refused(money.Invalid, as("acme"), update("a", "audio"))
	w.refused(money.Invalid, as("acme"), update("a", "b", "c", "d", "e", "f", "g"))
	require.Equal(t, []proof.Profile{{Name: "source"}, {Name: "a", Height: 720, Kbps: 1}, {Name: "audio"}},
		money.Renditions(w.must(as("acme"), update("a")).(*pb.Channel)))
}

func TestSmallRungsAreCappedUnlessTheySayOtherwise(t *testing.T) {
	var caps []uint16
	record := []*pb.Profile{{Height: 482}, {Height: 720, MaxFrameRate: new(uint32(30))}, {Height: 480}, {Height: 480, MaxFrameRate: new(uint32(0))}}
	for _, p := range money.Ladder(money.Profiles(money.Ladder(record))) {
		caps = append(caps, p.MaxFrameRate)
	}
	require.Equal(t, []uint16{0, 30, 30, 0}, caps)
}
