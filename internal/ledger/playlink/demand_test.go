package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

func TestAtVersion8ALeaderTellsOfDemandUntilItLapsesButNotWhileItIsNew(t *testing.T) {
	var table demandTable
	start := time.Now()
	lease := func(after time.Duration, term uint64) *playlist.Demand {
		results := make([]playlist.Result, 1)
		table.answer(start.Add(after), term, version.V8, []*pb.Command{{Channel: "news", Op: &pb.Command_Lease{Lease: new(pb.Lease)}}}, results)
		decoded, err := playlist.DecodeResult(results[0].Encode())
		require.NoError(t, err)
		return decoded.Demand
	}
	require.Nil(t, lease(0, 1))
	require.Equal(t, new(playlist.Demand), lease(5*time.Second, 1), "nobody watches, which is not the same as not knowing")

	table.add(start.Add(10*time.Second), watchedRendition{"news", "720p"})
	table.add(start.Add(10*time.Second), watchedRendition{"sport", "480p"})
	require.Equal(t, []string{"720p"}, lease(11*time.Second, 1).Renditions)
	require.Nil(t, lease(12*time.Second, 3))
	require.Equal(t, []string{"720p"}, lease(30*time.Second, 3).Renditions)
	require.Empty(t, lease(31*time.Second, 3).Renditions)

	table.add(start.Add(time.Minute), watchedRendition{"film", "360p"})
	require.Len(t, table.reported, 1, "channels that nobody watches are forgotten")
}

func TestAGatewayReportsARenditionOnceInAWhile(t *testing.T) {
	var reports demandReports
	start, top := time.Now(), watchedRendition{"news", "720p"}
	require.True(t, reports.add(start, top))
	require.False(t, reports.add(start.Add(time.Second), top))
	require.True(t, reports.add(start.Add(time.Second), watchedRendition{"news", "480p"}))
	require.True(t, reports.add(start.Add(reportDemandEvery), top))
	require.True(t, reports.add(start.Add(time.Minute), top))
	require.Len(t, reports.sent, 1)
}

func TestANewLeaderKnowsOfDemandAtItsFirstLease(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		c.activeVersion = version.V9
		for _, h := range c.hosts {
			h.kill()
			h.start()
		}
		g, viewers := c.gateway("g"), c.gateway("viewers")
		b := g.start("c", 1)
		lease := func() *playlist.Demand {
			claim := g.Claim(t.Context(), &proof.Header{Channel: "c", Broadcast: b.Number, Position: b.Next, NominalMs: 2000}, time.Now().Add(2*time.Second), nil)
			defer claim.Close()
			_, err := claim.Take(t.Context())
			require.NoError(t, err)
			b.Next++
			require.NotNil(t, claim.Demand())
			return claim.Demand()
		}
		viewers.ReportDemand("c", "720p")
		for _, h := range c.hosts {
			if h != c.leader("c") { // Its memory is lost.
				h.kill()
				h.start()
				time.Sleep(2 * time.Second)
			}
		}
		c.leader("c").kill()
		viewers.ReportDemand("c", "480p")
		require.ElementsMatch(t, []string{"720p", "480p"}, lease().Renditions)
		time.Sleep(DemandLasts - 3*time.Second)
		require.Equal(t, []string{"480p"}, lease().Renditions, "a report that is sent again keeps its age")
	})
}
