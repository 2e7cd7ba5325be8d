package audience

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestAChannelHasTheViewersOfItsMostWatchedSegmentAtAllGateways(t *testing.T) {
	var totals Totals
	now := time.Now()
	counted := func(channel string, position uint64, downloads, players uint32) *pb.SegmentAudience {
		return &pb.SegmentAudience{Channel: channel, Broadcast: 1, Position: position, Downloads: downloads, Players: players, Quality: &pb.PlaybackQuality{Reports: players}}
	}
	totals.Take("one", []*pb.SegmentAudience{counted("news", 5, 30, 10), counted("news", 10, 3, 0), counted("behind-a-cdn", 5, 4, 900)}, now)
	totals.Take("two", []*pb.SegmentAudience{counted("news", 5, 1, 0)}, now)
	totals.Take("two", []*pb.SegmentAudience{counted("news", 5, 20, 10), counted("news", 10, 35, 0)}, now.Add(10*time.Second))

	now = now.Add(10 * time.Second)
	require.EqualValues(t, 50, totals.Channels(now)["news"].Viewers)
	require.EqualValues(t, 20, totals.Channels(now)["news"].Quality.Reports)
	require.EqualValues(t, 900, totals.Channels(now)["behind-a-cdn"].Viewers)
	require.Len(t, totals.Peaks(now), 2)

	now = now.Add(10 * time.Second) // The first gateway has died.
	require.EqualValues(t, 35, totals.Channels(now)["news"].Viewers)
	require.Empty(t, totals.Peaks(now))
	totals.Take("two", []*pb.SegmentAudience{counted("news", 15, 51, 0)}, now)
	require.EqualValues(t, 51, totals.Peaks(now.Add(time.Second))[0].PeakViewers)
	require.Empty(t, totals.Channels(now.Add(time.Minute)))
}
