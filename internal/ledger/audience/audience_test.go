package audience

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestAChannelHasTheViewersOfItsSecondMostWatchedSegmentAtAllGateways(t *testing.T) {
	var totals Totals
	now := time.Now()
	counted := func(channel string, position uint64, downloads, players uint32) *pb.SegmentAudience {
		return &pb.SegmentAudience{Channel: channel, Broadcast: 1, Position: position, Downloads: downloads, Players: players, Quality: &pb.PlaybackQuality{Reports: players}}
	}
	// All have joined at position 5, and position 15 has just been listed.
	totals.Take("one", []*pb.SegmentAudience{counted("news", 5, 50, 10), counted("news", 10, 20, 10), counted("news", 15, 3, 0), counted("sport", 5, 900, 0)}, now)
	totals.Take("two", []*pb.SegmentAudience{counted("news", 10, 1000, 0)}, now)
	now = now.Add(10 * time.Second)
	totals.Take("two", []*pb.SegmentAudience{counted("news", 5, 40, 0), counted("news", 10, 20, 0)}, now)
	require.EqualValues(t, 50, totals.Channels(now)["news"].Viewers)
	require.EqualValues(t, 20, totals.Channels(now)["news"].Quality.Reports)
	require.Zero(t, totals.Channels(now)["sport"].Viewers)
	require.EqualExportedValues(t, []*pb.BroadcastRecord{{Channel: "news", Number: 1, PeakViewers: 50}}, totals.Peaks(now))

	now = now.Add(10 * time.Second) // The first gateway has died.
	require.EqualValues(t, 20, totals.Channels(now)["news"].Viewers)
	require.Empty(t, totals.Peaks(now))
	totals.Take("two", []*pb.SegmentAudience{counted("news", 15, 51, 0), counted("news", 20, 52, 0)}, now)
	require.EqualValues(t, 51, totals.Peaks(now.Add(time.Second))[0].PeakViewers)
	require.Empty(t, totals.Channels(now.Add(time.Minute)))
}
