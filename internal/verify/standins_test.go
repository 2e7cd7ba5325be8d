package verify_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
)

func TestAGapInPlaceOfAStandInIsFound(t *testing.T) {
	store, e := recordingtest.NewStore(t), exported{t, t.TempDir()}
	w := recordingtest.Begin(t, store, recordingtest.News, 1).Write("sps.")
	_, err := verify.Export(t.Context(), recordingtest.Network, w.Manifest.ID, filesOf(t, store, w.Name()), e.folder)
	require.NoError(t, err)
	const info = "#EXTINF:2.000,\n"
	e.write(library.GapFile("240p", 1), library.GapSegment)
	e.replace("240p.m3u8", info+recordingtest.SegmentFile("360p", 1), "#EXT-X-GAP\n"+info+library.GapFile("240p", 1))
	_, err = checkRecording(t, e.folder, time.Hour)
	require.ErrorContains(t, err, "240p, segment 1: it was dropped")
}
