package verify

import (
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// The sound is ahead of the pictures, which are all that a mark's duration counts.
func TestAPartMayLastUntilTheNextOnesFirstFrameAndNoLonger(t *testing.T) {
	f := follower{parts: map[listedPart]*passedPart{}, result: &Rendition{Name: proof.AudioRendition}}
	w := mpegts.NewWriter(0, mpegts.AAC, "", 0)
	for index, start := 0, 0; index < 2; index, start = index+1, len(w.Bytes()) {
		for n := range 30 {
			at := mpegts.Time((30*index + n) * 1920)
			w.Audio(mpegts.Frame{PTS: at, DTS: at, Data: aac.SilenceLike([]byte{0xff, 0xf1, 0x4c, 0x80})})
		}
		mark := &proof.Mark{Source: proof.Source{DurationMs: 360}}
		f.parts[listedPart{index: index}] = &passedPart{validate.PartMedia(w.Bytes(), start), proof.Part{Mark: mark}}
	}
	for ms, right := range map[time.Duration]bool{100: false, 640: true, 900: false} {
		parts := []*m3u8.MediaPart{{Duration: ms * time.Millisecond}, {}}
		require.Equal(t, right, f.checkPartTag(0, parts, 0, 0) == nil, "%d ms", ms)
	}
}
