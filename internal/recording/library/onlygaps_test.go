package library_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording/library"
)

func TestAReadyRecordingOfOnlyGapsHasAPlaylist(t *testing.T) {
	w := newWorld(t)
	r := w.recordVideo("gg.", false)
	index, err := w.read(r, library.IndexFile)
	require.NoError(t, err)
	require.Contains(t, string(index), "\n720p.m3u8\n")
	media, err := w.read(r, "720p.m3u8")
	require.NoError(t, err)
	require.Contains(t, string(media), "720p/0-gap.ts\n#EXT-X-GAP\n#EXTINF:2.000,\n720p/1-gap.ts\n#EXT-X-ENDLIST\n")
}
