package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func (l *leader) fedAsRecorded(t *testing.T, until proof.Position) (recorded []proof.Position) {
	var change pb.Change
	require.NoError(t, proto.Unmarshal(l.machine.Feed("news", 0).Change, &change))
	for position := range until {
		if _, found := StretchAt(Stretches(change.RecordingLog), position); found {
			recorded = append(recorded, position)
		}
	}
	return recorded
}

func TestAFeedSaysWhichPositionsWereListedWhileRecordingWasOn(t *testing.T) {
	l := onAirWithNotices(t)
	give := func(control ChannelControl) {
		l.apply(&pb.Command{Channel: "news", Op: &pb.Command_ChannelControl{ChannelControl: control.Proto()}})
	}
	first := ChannelControl{Recording: RecordingOrder{ChangedUnixMs: 1, On: true, First: true}}
	for i, control := range []ChannelControl{first, {Recording: RecordingOrder{ChangedUnixMs: 2}}, first, {Recording: RecordingOrder{ChangedUnixMs: 3, On: true}}} {
		give(control)
		require.True(t, l.machine.HasControl("news", control))
		l.listAt(t, proof.Position(i+1))
	}
	require.Equal(t, []proof.Position{1, 4}, l.fedAsRecorded(t, 5), "a late copy of an order changes nothing")
	saved, err := channelOf(l.machine.channels["news"].proto())
	require.NoError(t, err)
	require.Len(t, Stretches(saved.control.recordingLog), 2)

	give(ChannelControl{Access: playview.Access{Version: 1, CreationID: 2, Recreated: true}})
	require.Empty(t, l.fedAsRecorded(t, 9), "a namesake is not recorded")

	first.Recording.ChangedUnixMs = 4
	give(first)
	l.machine.takeUp(Restored{Epoch: 2e12, Founded: 1e12})
	require.Empty(t, l.fedAsRecorded(t, 9), "a restore's leap is not")
}
