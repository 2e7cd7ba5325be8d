package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func creationWith(streamKey string) *pb.Channel {
	return &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key(streamKey)}
}

func (w *world) deleteNews() {
	w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Delete: true})
}

// channelInVersion4 applies a change as the last release wrote it.
func (w *world) channelInVersion4(caller *moneyv1.Caller, change proto.Message) *pb.Channel {
	cmd := command(caller, change)
	cmd.Version = 4
	entry, err := proto.Marshal(cmd)
	require.NoError(w, err)
	result := w.m.Apply(entry).(money.Result)
	require.NoError(w, result.Err)
	return result.Reply.(*pb.Channel)
}

func TestALateCopyOfACreationDoesNotBringAChannelBack(t *testing.T) {
	w := newWorld(t, shortRules())
	w.must(as("acme"), creationWith("first"))
	w.must(as("acme"), creationWith("first"))
	w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", StreamKeyHash: key("rotated")})
	w.deleteNews()
	w.refused(money.Taken, as("acme"), creationWith("first"))
	w.must(as("acme"), creationWith("second"))
	w.deleteNews()

	snapshot := w.m.Snapshot()
	w.m = money.New()
	require.NoError(t, w.m.Restore(snapshot))
	w.refused(money.Taken, admin, creationWith("first"))
	w.refused(money.Taken, as("acme"), creationWith("second"))
	require.False(t, w.channelInVersion4(as("acme"), creationWith("third")).Deleted)
	w.deleteNews()
	w.refused(money.Taken, as("acme"), creationWith("third"))
	require.False(t, w.channelInVersion4(as("acme"), creationWith("third")).Deleted, "an old log keeps its meaning")
}

func TestANameThatWasDeletedHasTheStricterOfItsLimitsAndItsAccounts(t *testing.T) {
	w := newWorld(t, shortRules())
	w.must(as("acme"), creationWith("first"))
	w.must(admin, w.settingsUpdate(&pb.ChannelSettings{MaxKbps: new(uint32(300)), MaxFrameRate: new(uint32(60))}))
	w.deleteNews()
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Limits: &pb.ChannelSettings{
		MaxPixels: new(uint32(10_000)), MaxKbps: new(uint32(500)), MaxFrameRate: new(uint32(30)), Priority: new(int32(-5)),
	}})
	require.Zero(t, w.channelInVersion4(as("acme"), creationWith("second")).Settings.GetMaxPixels(), "an old log keeps its meaning")
	w.deleteNews()

	greedy := creationWith("third")
	greedy.Settings = &pb.ChannelSettings{MaxPixels: new(uint32(0))}
	w.refused(money.Denied, as("acme"), greedy)
	s := w.must(as("acme"), creationWith("third")).(*pb.Channel).Settings
	require.Equal(t, []int{10_000, 300, 30, -5}, []int{int(s.GetMaxPixels()), int(s.GetMaxKbps()), int(s.GetMaxFrameRate()), int(s.GetPriority())})
	w.refused(money.Denied, as("acme"), w.settingsUpdate(&pb.ChannelSettings{MaxPixels: new(uint32(0))}))
}

func TestARecordWithUnknownFieldsOpensAndShedsThemWhenItChanges(t *testing.T) {
	w := newWorld(t, shortRules())
	unknown := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 16_000))
	bloated := creationWith("first")
	bloated.Settings, bloated.Ladder = &pb.ChannelSettings{MaxKbps: new(uint32(300))}, []*pb.Profile{{Name: "low", Height: 240, Kbps: 200}}
	bloated.Settings.ProtoReflect().SetUnknown(unknown)
	bloated.Ladder[0].ProtoReflect().SetUnknown(unknown)
	w.channelInVersion4(as("acme"), bloated)
	require.Greater(t, proto.Size(w.channelInVersion4(as("acme"), w.settingsUpdate(bloated.Settings))), 48_000, "an old log keeps its meaning")

	snapshot := w.m.Snapshot()
	w.m = money.New()
	require.NoError(t, w.m.Restore(snapshot))
	shed := w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", End: true}).(*pb.Channel)
	require.Less(t, proto.Size(shed), 200)
	require.EqualValues(t, 300, shed.Settings.GetMaxKbps())
}

func TestALateCopyOfARetirementDoesNotRetireAWorkerThatJoinedAgain(t *testing.T) {
	w := newWorld(t, shortRules())
	retire := &pb.RetireWorkerRequest{RequestId: w.id(), Worker: key("w0")}
	require.Equal(t, pb.Worker_STANDING_RETIRED, w.must(as("op"), retire).(*pb.Worker).Standing)
	w.must(as("op"), &moneyv1.Join{Request: &pb.JoinWorkerRequest{RequestId: w.id(), Operator: "op", Worker: key("w0")}})
	require.Equal(t, pb.Worker_STANDING_ACTIVE, w.must(as("op"), retire).(*pb.Worker).Standing)
}
