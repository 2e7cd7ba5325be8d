package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

func TestALeaderTellsOfDemandUntilItLapsesButNotWhileItIsNew(t *testing.T) {
	var table demandTable
	start := time.Now()
	lease := func(after time.Duration, term uint64) *playlist.Demand {
		results := make([]playlist.Result, 1)
		table.answer(start.Add(after), term, []*pb.Command{{Channel: "news", Op: &pb.Command_Lease{Lease: new(pb.Lease)}}}, results)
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

func TestAGatewayReportsARenditionOnceInAWhileAndAtOnceToANewLeader(t *testing.T) {
	var reports demandReports
	start, first, second, top := time.Now(), new(following), new(following), watchedRendition{"news", "720p"}
	require.True(t, reports.add(start, first, top))
	require.False(t, reports.add(start.Add(time.Second), first, top))
	require.True(t, reports.add(start.Add(time.Second), first, watchedRendition{"news", "480p"}))
	require.True(t, reports.add(start.Add(2*time.Second), second, top))
	require.True(t, reports.add(start.Add(2*time.Second+reportDemandEvery), second, top))
}
