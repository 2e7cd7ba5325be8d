package playlist

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
)

func TestTheRosterKeepsEachEncodersNewestReportForAWhile(t *testing.T) {
	l, now := newLeader(), time.Now()
	l.apply(newStart("news", "first"))
	var roster Roster
	ask := func(reports ...*pb.EncoderReport) *pb.AirStatus {
		return roster.Take(now, l.machine, append(reports, &pb.EncoderReport{Channel: "news"}))[0]
	}
	newest := ask(&pb.EncoderReport{Channel: "news", Id: 1, Sequence: 5, Broadcast: 1})
	late := ask(&pb.EncoderReport{Channel: "news", Id: 1, Sequence: 4, Broadcast: 1, SilentMs: 9000})
	require.Zero(t, late.SilentMs)
	require.Equal(t, newest.Keepalive, late.Keepalive, "a report that a frozen gateway held up is no sign of life")

	now = now.Add(2 * forgottenAfter)
	require.Empty(t, ask().Encoders)
	require.Empty(t, roster.channels)
}

// BenchmarkRoster gives the leaders' work for one round of reports from 6,000 channels. There are four a second.
func BenchmarkRoster(b *testing.B) {
	const channels = 6000
	l := newLeader()
	var reports []*pb.EncoderReport
	for i := range 2 * channels {
		report := &pb.EncoderReport{Channel: fmt.Sprint("channel-", i%channels), Id: uint64(i + 1), Protocol: "rtmp", Remote: "203.0.113.200:54321"}
		if reports = append(reports, report); i < channels {
			report.Broadcast = l.apply(newStart(report.Channel, "first")).Results[0].Broadcast.Number
		}
	}
	for _, standbys := range []int{0, channels / 10, channels} {
		b.Run(fmt.Sprint(standbys, " standbys"), func(b *testing.B) {
			sent := pbconv.Append(nil, &pb.EncoderReports{Reports: reports[:channels+standbys]})
			var roster Roster
			for round := uint64(1); b.Loop(); round++ {
				var got pb.EncoderReports
				require.NoError(b, proto.Unmarshal(sent, &got))
				for _, report := range got.Reports {
					report.Sequence = round
				}
				pbconv.Append(nil, &pb.AirStatuses{Statuses: roster.Take(time.Now(), l.machine, got.Reports)})
			}
		})
	}
}
