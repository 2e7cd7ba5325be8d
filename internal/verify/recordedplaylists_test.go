package verify

import (
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

func TestOnlyChromiumsTurnToTheSourceMayAddADiscontinuity(t *testing.T) {
	compare := func(forChromium bool, rendition, listed string) error {
		c := recordingCheck{forChromium: forChromium}
		c.entries = append(c.entries, proof.PageEntry{Renditions: []proof.RenditionName{proof.RenditionName(listed)}})
		_, err := c.compareEntry(0, &m3u8.MediaSegment{URI: listed + "/0.ts", Discontinuity: true}, rendition)
		return err
	}
	require.NoError(t, compare(true, "720p", "source"))
	require.Error(t, compare(false, "720p", "source"))
	require.Error(t, compare(true, "720p", "480p"))
	require.Error(t, compare(true, "source", "source"))
}
