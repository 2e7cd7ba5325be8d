package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

func TestAReportReachesAStandbyAtAnotherGateway(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := twoGateways(t)
		a.start("c", 1)
		report := func(g *gateway, r *pb.EncoderReport) (*pb.AirStatuses, error) {
			return g.ReportEncoders(g.ctx(), &pb.EncoderReports{Reports: []*pb.EncoderReport{r}})
		}
		_, err := report(a, &pb.EncoderReport{Channel: "c", Id: 1, Broadcast: 1, SilentMs: 750})
		require.NoError(t, err)
		answer, err := report(b, &pb.EncoderReport{Channel: "c", Id: 2})
		require.NoError(t, err)
		require.EqualValues(t, 750, answer.Statuses[0].SilentMs)

		b.freeze(true, c.hosts...)
		_, err = report(b, &pb.EncoderReport{Channel: "c", Id: 2})
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestAFailoverWaitsOnlyForTheSegmentsOfALivingGateway(t *testing.T) {
	for dies, want := range map[bool]string{true: "0g /1", false: "0 /1"} {
		t.Run(want, func(t *testing.T) {
			simnet.Test(t, func(t *testing.T) {
				c, a, b := twoGateways(t)
				a.start("c", 1)
				ingested := time.Now()
				a.open(source("c", 1, 0), ingested)
				a.freeze(dies, c.hosts...)
				time.Sleep(1500 * time.Millisecond)

				standby := playlist.Sender{Switch: playlist.Switch{Reason: playlist.Failover, Replaces: 1}}
				_, err := b.Start(b.ctx(), "c", Start{Nonce: [16]byte{2}, Ladder: proof.DefaultLadder(), Sender: standby})
				require.NoError(t, err)
				require.True(t, b.list(source("c", 2, 1), time.Now()))
				if !dies {
					require.True(t, a.list(source("c", 1, 0), ingested))
				}
				require.Equal(t, want, b.playlist(nil))
			})
		})
	}
}
