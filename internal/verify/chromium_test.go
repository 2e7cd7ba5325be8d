package verify_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

func TestARecordingTurnsToItsSourceAtADiscontinuityForChromium(t *testing.T) {
	store := recordingtest.NewStore(t)
	w := recordingtest.Begin(t, store, recordingtest.News, 1)
	both := []proof.Profile{{Name: proof.SourceRendition, Height: 720}, proof.DefaultLadder()[0]}
	for _, w.Ladder = range [][]proof.Profile{both, both[:1], both} {
		w.Write("ss")
	}
	files := filesOf(t, store, w.Write(".").Name())
	text, err := files(t.Context(), "720p.chromium.m3u8", 0)
	require.NoError(t, err)
	require.Contains(t, string(text), "#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n"+recordingtest.SegmentFile(proof.SourceRendition, 2))
	require.Equal(t, 1, strings.Count(string(text), "DISCONTINUITY"))
}
