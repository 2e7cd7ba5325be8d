package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/version"
)

func TestALeaderHoldsThePlaylistOfARefusedSender(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		c.activeVersion = version.V9
		restartAll(c, nil)()
		g := c.gateway("a")
		g.start("c", 1)
		require.True(t, g.list(source("c", 1, 0), time.Now()))
		for began := time.Now(); time.Since(began) < playview.Silence+playview.Afterlife+testWindow; time.Sleep(10 * time.Second) {
			_, err := g.ReportEncoders(g.ctx(), &pb.EncoderReports{Reports: []*pb.EncoderReport{{Channel: "c", Broadcast: 1, Refused: true}}})
			require.NoError(t, err)
		}
		view, err := g.Read(g.ctx(), "c", nil)
		require.NoError(t, err)
		require.False(t, view.Ended)
		require.Len(t, view.Entries, 1)
	})
}
