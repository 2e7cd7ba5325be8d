package hls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func TestAGapsDiscontinuityIsStillCountedOnceItHasLeftChromiumsPlaylist(t *testing.T) {
	entries, rung := newOrigin().entries(0, 3), proof.DefaultLadder()[0]
	entries[0].Renditions = nil
	view := &playview.View{Entries: entries, Access: playview.Access{FirstOwn: 1}}
	later := view.Own()
	require.Equal(t, entries[1:], later.Entries)
	for _, rung := range []proof.Profile{rung, {Name: proof.AudioRendition}} {
		require.Contains(t, string(renderMedia(view, rung, chromium)), "#EXT-X-DISCONTINUITY\n")
		require.NotContains(t, string(renderMedia(later, rung, chromium)), "#EXT-X-DISCONTINUITY\n")
		require.Contains(t, string(renderMedia(later, rung, chromium)), "DISCONTINUITY-SEQUENCE:1\n", "the discontinuity sequence fell")
		require.Contains(t, string(renderMedia(later, rung, standard)), "DISCONTINUITY-SEQUENCE:0\n")
	}
}

func TestChromiumGetsADiscontinuityWhereTheSourceBeginsToStandIn(t *testing.T) {
	entries, rung := newOrigin().entries(0, 4), proof.DefaultLadder()[0]
	for _, i := range []int{1, 2} {
		entries[i].Renditions = []playview.Rendition{{Name: proof.SourceRendition, Height: rung.Height}}
	}
	view := &playview.View{Entries: entries}
	require.Regexp(t, `SEQUENCE:0\n#EXTINF.*\n720p/.*\n#EXT-X-DISCONTINUITY\n(#EXTINF.*\nsource/.*\n){2}#EXTINF.*\n720p/.*\n$`, string(renderMedia(view, rung, chromium)))
	for view.Access.FirstOwn = 1; view.Access.FirstOwn < 4; view.Access.FirstOwn++ {
		later := string(renderMedia(view.Own(), rung, chromium))
		require.NotContains(t, later, "#EXT-X-DISCONTINUITY\n")
		require.Contains(t, later, "DISCONTINUITY-SEQUENCE:1\n")
	}
}
