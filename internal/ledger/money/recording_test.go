package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestRecordedRenditionsAreReplacedAndMustBeListed(t *testing.T) {
	w := newWorld(t, shortRules())
	only := func(names ...string) *pb.ChannelSettings {
		return &pb.ChannelSettings{Recording: &pb.RecordingSettings{Renditions: &pb.RecordedRenditions{Names: names}}}
	}
	set := func(s *pb.ChannelSettings) *pb.ChannelSettings {
		return w.must(as("acme"), w.settingsUpdate(s)).(*pb.Channel).Settings
	}
	w.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("k"), Settings: only("720p")})

	on := set(&pb.ChannelSettings{Recording: &pb.RecordingSettings{Automatic: new(true)}})
	require.True(t, money.IsRecorded(on))
	require.False(t, money.RecordsRendition(on, "240p"))
	replaced := set(only("240p"))
	require.True(t, money.IsRecorded(replaced))
	require.Equal(t, []string{"240p"}, replaced.Recording.Renditions.Names)

	w.refused(money.Invalid, as("acme"), w.settingsUpdate(only("source")))
	w.refused(money.Invalid, as("acme"), w.settingsUpdate(only("240p", "240p")))
	w.refused(money.Invalid, as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Ladder: []*pb.Profile{{Name: "hd", Height: 720, Kbps: 1}}})
	require.True(t, money.RecordsRendition(set(only()), "720p"))
}

func TestAChannelThatIsCreatedAgainHasAnotherCreationID(t *testing.T) {
	w := newWorld(t, shortRules())
	first := w.must(as("acme"), creationWith("first")).(*pb.Channel).CreationId
	rotated := w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", StreamKeyHash: key("rotated")})
	require.Equal(t, first, rotated.(*pb.Channel).CreationId)
	w.deleteNews()
	require.NotEqual(t, first, w.must(as("acme"), creationWith("second")).(*pb.Channel).CreationId)
}

func TestOnlyAChannelThatIsKnownToBeDeletedLosesItsRecordings(t *testing.T) {
	w := newWorld(t, shortRules())
	stateOf := func(account string, id uint64) pb.GetRetentionResponse_State {
		return w.m.Retention(&pb.GetRetentionRequest{Account: account, Channel: "news", CreationId: id}).State
	}
	require.Zero(t, stateOf("acme", 0))
	first := w.must(as("acme"), creationWith("first")).(*pb.Channel).CreationId
	require.Equal(t, pb.GetRetentionResponse_STATE_CURRENT, stateOf("acme", first))
	w.deleteNews()
	require.Equal(t, pb.GetRetentionResponse_STATE_DELETED, stateOf("acme", first))
	second := w.must(as("acme"), creationWith("second")).(*pb.Channel).CreationId
	require.Equal(t, pb.GetRetentionResponse_STATE_DELETED, stateOf("acme", first))
	require.Equal(t, pb.GetRetentionResponse_STATE_CURRENT, stateOf("acme", second))
	require.Zero(t, stateOf("acme", second+1), "a restore may have lost its creation")
	require.Zero(t, stateOf("other", first))
}
