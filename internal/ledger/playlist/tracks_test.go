package playlist

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestAPlaylistKeepsItsTracksThroughGapsUntilItEnds(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{Window: 300 * time.Second})
	decide := func(tracks playview.Tracks, listing playview.Listing, discontinuity bool) playview.Tracks {
		s.wait(2000)
		cmd := decideOf(s.nextOpen(), listing, s.machine.Now()+12_000)
		cmd.GetDecide().Reconnect, cmd.GetDecide().Tracks, cmd.GetDecide().Segment.Discontinuity = s.settings.Proto(), tracks.Proto(), discontinuity
		require.NotNil(t, s.apply(cmd).Results[0].Entry)
		s.restart(t)
		return s.view().Tracks
	}
	both, radio := playview.Tracks{Video: true, Sound: 0x4c81}, playview.Tracks{Sound: 0x5041}
	require.Equal(t, both, decide(both, listingBy("one"), false))
	require.Equal(t, both, decide(playview.Tracks{Video: true}, listingBy("one"), false), "a short segment lacks sound")
	require.Equal(t, radio, decide(radio, playview.Listing{}, true), "a gap's source counts")
	for range 30 {
		require.Equal(t, radio, decide(playview.Tracks{}, playview.Listing{}, true))
	}
	s.finish()
	s.pass(299 * time.Second)
	require.Equal(t, radio, s.view().Tracks)
	s.wait(1000)
	require.Zero(t, s.view().Tracks)
}
