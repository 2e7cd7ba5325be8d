package hls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

func TestAGapsDiscontinuityIsStillCountedOnceItHasLeftChromiumsPlaylist(t *testing.T) {
	if knownbug.Fails(t, "the discontinuity sequence fell") {
		return
	}
	entries, rung := newOrigin().entries(0, 3), proof.DefaultLadder()[0]
	entries[0].Renditions = nil
	require.Contains(t, string(renderMedia(&playlist.View{Entries: entries}, rung, chromium)), "#EXT-X-DISCONTINUITY\n")
	later := &playlist.View{First: 1, Removed: entries[:1], Entries: entries[1:]}
	require.Contains(t, string(renderMedia(later, rung, chromium)), "DISCONTINUITY-SEQUENCE:1\n", "the discontinuity sequence fell")
}
