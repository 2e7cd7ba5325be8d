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

	now = now.Add(26 * time.Second) // The first gateway has died, and its counts have had their time.
	require.EqualValues(t, 20, totals.Channels(now)["news"].Viewers)
	require.Empty(t, totals.Peaks(now))
	totals.Take("two", []*pb.SegmentAudience{counted("news", 15, 51, 0), counted("news", 20, 52, 0)}, now)
	require.EqualValues(t, 51, totals.Peaks(now.Add(time.Second))[0].PeakViewers)
	require.Empty(t, totals.Channels(now.Add(time.Minute)))
}

func TestViewersWhoGoOnAtAnotherGatewayAreCountedThroughout(t *testing.T) {
	for diesAt := 40; diesAt < 70; diesAt++ {
		var totals Totals
		began := time.Now()
		for second := range 140 {
			const leaveAt = 100
			now, run := began.Add(time.Duration(second)*time.Second), map[bool]string{true: "first", false: "next"}[second < diesAt]
			var report []*pb.SegmentAudience
			for fetched := 0; fetched <= min(second, leaveAt); fetched += 10 {
				if age := time.Duration(second-fetched) * time.Second; age <= CountLife && fetched < diesAt == (second < diesAt) {
					report = append(report, &pb.SegmentAudience{Channel: "news", Position: uint64(fetched / 2), Downloads: 60, AgeMs: uint32(age.Milliseconds())})
				}
			}
			if second%3 == 0 && second <= leaveAt+3 { // The next gateway dies too, once they have left.
				totals.Take(run, report, now)
			}
			if viewers := totals.Channels(now)["news"].GetViewers(); second >= 15 && second <= leaveAt {
				require.EqualValues(t, 60, viewers, "at %d s, with a death at %d s", second, diesAt)
			} else if second >= leaveAt+30 {
				require.Zero(t, viewers)
			}
		}
	}
}
